// The cues that a source has received. docs/integrating/timed-metadata.md describes them.

import { convertToMediaTime } from './messages.js';

/**
 * @import { EncodedCue } from './messages.js'
 * @typedef {object} Cue
 * @property {string} id
 * @property {number} atUs Its timestamp on the channel's timeline.
 * @property {string} kind
 * @property {unknown} data An object for `json` and `cue_point`, and else a Uint8Array.
 */

const TEXT_KINDS = ['json', 'cue_point'];
// Over three minutes at the highest rate.
const MAX_CUE_COUNT = 1024;
// MP4 rounds the time of a frame to 11 microseconds.
const ROUNDING_S = 0.0001;

/** A publisher may send any bytes. @param {Uint8Array} bytes */
function parseObject(bytes) {
  try {
    const value = JSON.parse(new TextDecoder().decode(bytes));
    return value?.constructor === Object ? value : {};
  } catch {
    return {};
  }
}

/** Reads an EXT-X-DATERANGE of the class tracksplit.cue. @param {Record<string, string>} attributes @returns {EncodedCue} */
export function parseCueRange({ 'X-CUE-ID': id, 'X-AT-US': atUs, 'X-KIND': kind, 'X-DATA': text }) {
  const codes = TEXT_KINDS.includes(kind) ? text.match(/%..|./g) : text.slice(2).match(/../g);
  const bytes = Uint8Array.from(codes ?? [], (code) => code.length === 1 ? code.charCodeAt(0) : parseInt(code.slice(-2), 16));
  return { id, atUs: Number(atUs), kind, bytes };
}

export class CueList {
  /** The media time at the element's time zero; NaN while it is unknown. */
  timeOffset = 0;

  /** Ordered by `atUs`. @type {Cue[]} */
  #cues = [];
  /** @type {Set<string>} */
  #ids = new Set();
  #maxCount;

  constructor(maxCount = MAX_CUE_COUNT) {
    this.#maxCount = maxCount;
  }

  /** @param {string} id */
  hasCue(id) {
    return this.#ids.has(id);
  }

  /** Ignores a cue that it has. @param {EncodedCue} cue */
  addCue({ id, atUs, kind, bytes }) {
    if (this.#ids.has(id)) return;
    this.#ids.add(id);
    const data = TEXT_KINDS.includes(kind) ? parseObject(bytes) : bytes.slice();
    this.#cues.splice(this.#cues.findLastIndex((cue) => cue.atUs <= atUs) + 1, 0, { id, atUs, kind, data });
    if (this.#cues.length <= this.#maxCount) return;
    // The latest cue of a kind stays current, however old it is.
    const index = this.#cues.findIndex((cue) => this.#cues.findLast((other) => other.kind === cue.kind) !== cue);
    this.#ids.delete(this.#cues.splice(index, 1)[0].id);
  }

  /** Returns the cues up to a media time. @param {number} time */
  listDueCues(time) {
    return this.#cues.slice(0, this.#cues.findLastIndex(({ atUs }) => convertToMediaTime(atUs) <= time + ROUNDING_S) + 1);
  }
}
