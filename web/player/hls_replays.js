// Finds the replays in HLS video, by the durations of its samples (ISO/IEC 14496-12, section 8.8), and defers their appends.

/**
 * @import { default as Hls, BufferAppendingData } from 'hls.js'
 * @import { ReplayQueue } from './replay_gate.js'
 * @typedef {{moofOffset: number, sampleCountOffset: number, sampleIndex: number}} SampleLocation
 */

const TIMESCALE = 90_000;
const MAX_DECODE_ONLY_TICKS = 2;
const BOX_HEADER_SIZE = 8;

/** Returns a copy that ends before a sample. A `moof` has one `trun`. @param {Uint8Array} fragments @param {SampleLocation} sample */
function truncateFragments(fragments, { moofOffset, sampleCountOffset, sampleIndex }) {
  if (sampleIndex === 0) return fragments.slice(0, moofOffset);
  const bytes = fragments.slice();
  const view = new DataView(bytes.buffer);
  view.setUint32(sampleCountOffset, sampleIndex);
  const mdatOffset = moofOffset + view.getUint32(moofOffset);
  return bytes.subarray(0, mdatOffset + view.getUint32(mdatOffset));
}

/**
 * Returns the presentation time of each frame that follows decode-only ones, and the fragments up to the first of those.
 * @param {Uint8Array} fragments
 */
function findReplays(fragments) {
  const view = new DataView(fragments.buffer, fragments.byteOffset, fragments.byteLength);
  const replays = [];
  /** @type {SampleLocation | null} */
  let replayStart = null;
  let [offset, moofOffset, flags, decodeTime, defaultDuration] = [0, 0, 0, 0, 0];
  const readWord = () => view.getInt32((offset += 4) - 4);
  /** @param {number} flag */
  const readOptionalWord = (flag) => (flags & flag ? readWord() : undefined);
  while (offset + BOX_HEADER_SIZE + 4 <= view.byteLength) {
    const end = offset + Math.max(readWord(), BOX_HEADER_SIZE);
    const type = String.fromCharCode(...fragments.subarray(offset, offset += 4));
    if (type === 'moof') moofOffset = offset - BOX_HEADER_SIZE;
    if (type === 'moof' || type === 'traf') continue;
    flags = readWord();
    if (type === 'tfhd') {
      offset += 4 + (flags & 0x01 ? 8 : 0) + (flags & 0x02 ? 4 : 0);
      defaultDuration = readOptionalWord(0x08) ?? Infinity;
    } else if (type === 'tfdt') {
      decodeTime = flags >> 24 ? Number(view.getBigUint64(offset)) : view.getUint32(offset);
    } else if (type === 'trun') {
      const sampleCountOffset = offset;
      const sampleCount = readWord();
      [0x01, 0x04].forEach(readOptionalWord);
      for (let index = 0; index < sampleCount; ++index) {
        const [duration = defaultDuration, , , compositionOffset = 0] = [0x100, 0x200, 0x400, 0x800].map(readOptionalWord);
        if (duration <= MAX_DECODE_ONLY_TICKS) {
          replayStart ??= { moofOffset, sampleCountOffset, sampleIndex: index };
        } else if (replayStart) {
          replays.push({ time: (decodeTime + compositionOffset) / TIMESCALE, precedingBytes: truncateFragments(fragments, replayStart) });
          replayStart = null;
        }
        decodeTime += duration;
      }
    }
    offset = end;
  }
  return replays;
}

/**
 * Keeps each replay, and all later video, out of the element's buffer until `releaseReplay`. A page that is too busy to
 * seek in time then stalls before the replay instead of showing it.
 * @implements {ReplayQueue}
 */
export class HlsReplays {
  /** A segment can have seconds of video before a replay. */
  maxSkipTime = 0.5;

  /** The deferred events of hls.js, each behind the time of the replay that it waits for. @type {(number | (() => void))[]} */
  #queue = [];

  get replayTime() {
    const [first] = this.#queue;
    return typeof first === 'number' ? first : undefined;
  }

  /**
   * hls.js loads no further video while the FRAG_PARSED of a fragment is deferred.
   * @param {Hls} hls @param {typeof Hls} HlsClass @param {HTMLVideoElement} video @param {() => void} onAppend
   */
  interceptAppends(hls, { Events }, video, onAppend) {
    const trigger = /** @type {(event: string, data: unknown) => boolean} */ (hls.trigger.bind(hls));
    /** @param {string} event @param {BufferAppendingData} data */
    const interceptEvent = (event, data) => {
      if (event === Events.MEDIA_DETACHING) this.#queue = [];
      const isAppend = event === Events.BUFFER_APPENDING && data.type === 'video';
      if (!isAppend && !(event === Events.FRAG_PARSED && data.frag.type === 'main')) return trigger(event, data);
      for (const replay of isAppend ? findReplays(data.data) : []) {
        const time = replay.time + (data.offset ?? 0);
        if (time <= video.currentTime) continue;
        // The browser drops these samples from the complete append, or replaces them.
        if (replay.precedingBytes.length > 0) this.#queue.push(() => trigger(event, { ...data, data: replay.precedingBytes }));
        this.#queue.push(time);
      }
      this.#queue.push(() => trigger(event, data));
      this.#triggerEvents();
      if (isAppend) onAppend();
      return true;
    };
    Object.assign(hls, { trigger: interceptEvent });
  }

  releaseReplay() {
    this.#queue.shift();
    this.#triggerEvents();
  }

  #triggerEvents() {
    for (let first; typeof (first = this.#queue[0]) === 'function';) {
      this.#queue.shift();
      first();
    }
  }
}
