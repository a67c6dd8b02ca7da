// The texts that a video stage sends for each language in an SEI message of every keyframe.

const IDENTIFIER = 'tracksplit.texts';
const IDENTIFIER_BYTES = new TextEncoder().encode(IDENTIFIER);
/** How hls.js writes it. */
export const OVERLAY_TEXTS_UUID = [...IDENTIFIER_BYTES].map((byte) => byte.toString(16)).join('')
  .replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
// Twice the longest interval of keyframes.
const LIFETIME_S = 4;
const MAX_ENTRY_COUNT = 256;
// The message precedes the picture, and follows the headers of the fragment and x264's version.
const MAX_SEARCH_SIZE = 4096;
const NEWLINE = 10;

export class OverlayTexts {
  /** @type {{time: number, texts: Record<string, unknown>}[]} */
  #entries = [];

  /** @param {{time: number, payload: Uint8Array}} keyframe */
  addKeyframe({ time, payload }) {
    const index = payload.subarray(0, MAX_SEARCH_SIZE).findIndex((_, start) =>
      IDENTIFIER_BYTES.every((byte, offset) => payload[start + offset] === byte));
    if (index >= 0) this.addMessage(time, payload.subarray(index + IDENTIFIER.length));
  }

  /** @param {number} time @param {Uint8Array} bytes A line of JSON. */
  addMessage(time, bytes) {
    try {
      const texts = { ...JSON.parse(new TextDecoder().decode(bytes.subarray(0, bytes.indexOf(NEWLINE)))) };
      this.#entries = [...this.#entries.filter((entry) => entry.time < time).slice(-MAX_ENTRY_COUNT), { time, texts }];
    } catch {
      // Unprocessed video may have any message.
    }
  }

  /** @param {number} time @param {string} language */
  getText(time, language) {
    const entry = this.#entries.findLast((each) => each.time <= time);
    if (!entry || time > entry.time + LIFETIME_S) return '';
    return [entry.texts[language], entry.texts.original].find((text) => typeof text === 'string') ?? '';
  }
}
