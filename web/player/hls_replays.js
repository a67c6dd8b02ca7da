// Finds the replays in HLS video, by the durations of its samples (ISO/IEC 14496-12, section 8.8).

/** @import { ReplayQueue } from './replay_gate.js' */

const TIMESCALE = 90_000;
const MAX_DECODE_ONLY_TICKS = 2;
const BOX_HEADER_SIZE = 8;

/** Returns the presentation time of each frame that follows decode-only ones. @param {Uint8Array} fragments */
export function findReplayTimes(fragments) {
  const view = new DataView(fragments.buffer, fragments.byteOffset, fragments.byteLength);
  const times = [];
  let [offset, flags, decodeTime, defaultDuration, previousDuration] = [0, 0, 0, 0, Infinity];
  const readWord = () => view.getInt32((offset += 4) - 4);
  /** @param {number} flag */
  const readOptionalWord = (flag) => (flags & flag ? readWord() : undefined);
  while (offset + BOX_HEADER_SIZE + 4 <= view.byteLength) {
    const end = offset + Math.max(readWord(), BOX_HEADER_SIZE);
    const type = String.fromCharCode(...fragments.subarray(offset, offset += 4));
    if (type === 'moof' || type === 'traf') continue;
    flags = readWord();
    if (type === 'tfhd') {
      offset += 4 + (flags & 0x01 ? 8 : 0) + (flags & 0x02 ? 4 : 0);
      defaultDuration = readOptionalWord(0x08) ?? Infinity;
    } else if (type === 'tfdt') {
      decodeTime = flags >> 24 ? Number(view.getBigUint64(offset)) : view.getUint32(offset);
    } else if (type === 'trun') {
      const sampleCount = readWord();
      [0x01, 0x04].forEach(readOptionalWord);
      for (let index = 0; index < sampleCount; ++index) {
        const [duration = defaultDuration, , , compositionOffset = 0] = [0x100, 0x200, 0x400, 0x800].map(readOptionalWord);
        if (previousDuration <= MAX_DECODE_ONLY_TICKS && duration > MAX_DECODE_ONLY_TICKS) {
          times.push((decodeTime + compositionOffset) / TIMESCALE);
        }
        decodeTime += previousDuration = duration;
      }
    }
    offset = end;
  }
  return times;
}

/** @implements {ReplayQueue} */
export class HlsReplays {
  /** @type {number[]} */
  #times = [];

  get replayTime() {
    return this.#times.at(0);
  }

  /** @param {Uint8Array} fragments @param {number} offset From media time to the element's. @param {number} position */
  addFragments(fragments, offset, position) {
    const times = findReplayTimes(fragments).map((time) => time + offset);
    this.#times.push(...times.filter((time) => time > (this.#times.at(-1) ?? position)));
  }

  releaseReplay() {
    this.#times.shift();
  }
}
