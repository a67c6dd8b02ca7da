// Queues the operations on one SourceBuffer, which accepts one at a time, and merges adjacent appends.

/**
 * @import { Bytes, TrackHeader } from './messages.js'
 * @typedef {{chunks: Bytes[], offset: number, mimeType?: string, barrierTime?: number}} Append
 */

// Above the rounding of a timestamp to a sample.
const OFFSET_TOLERANCE_S = 0.0002;

/** @param {Bytes[]} chunks */
function concatenateChunks(chunks) {
  if (chunks.length === 1) return chunks[0];
  const bytes = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.length, 0));
  let offset = 0;
  for (const chunk of chunks) {
    bytes.set(chunk, offset);
    offset += chunk.length;
  }
  return bytes;
}

export class TrackBuffer {
  /** Of the last header; empty before the first. */
  mimeType = '';

  #headerText = '';
  /** @type {SourceBuffer | null} */
  #buffer = null;
  /** @type {Append[]} */
  #appends = [];
  #evictionEnd = 0;

  get isIdle() {
    return this.#appends.length === 0 && !this.#buffer?.updating;
  }

  get barrierTime() {
    return this.#appends.find(({ barrierTime }) => barrierTime)?.barrierTime;
  }

  /** Later appends wait until the barrier is removed. @param {number} barrierTime */
  addBarrier(barrierTime) {
    this.#appends.push({ chunks: [], offset: NaN, barrierTime });
  }

  /** Requires a barrier, and removes the first one. */
  removeBarrier() {
    this.#appends.splice(this.#appends.findIndex(({ barrierTime }) => barrierTime), 1);
  }

  /** @param {MediaSource} mediaSource @param {() => void} onUpdateEnd */
  createSourceBuffer(mediaSource, onUpdateEnd) {
    this.#buffer = mediaSource.addSourceBuffer(this.mimeType);
    this.#buffer.onupdateend = onUpdateEnd;
  }

  /** @param {TrackHeader} trackHeader */
  addHeader({ isVideo, codec, header }) {
    const headerText = header.join();
    if (headerText === this.#headerText) return;
    this.#headerText = headerText;
    const mimeType = `${isVideo ? 'video' : 'audio'}/mp4; codecs="${codec}"`;
    const isNewType = this.mimeType !== '' && mimeType !== this.mimeType;
    this.#appends.push({ chunks: [header], offset: 0, mimeType: isNewType ? mimeType : undefined });
    this.mimeType = mimeType;
  }

  /** Drops a fragment that precedes the first header. @param {Bytes} fragment @param {number} offset */
  addFragment(fragment, offset = 0) {
    if (!this.mimeType || fragment.length === 0) return;
    const last = this.#appends.at(-1);
    if (last && Math.abs(offset - last.offset) < OFFSET_TOLERANCE_S) last.chunks.push(fragment);
    else this.#appends.push({ chunks: [fragment], offset });
  }

  /** @param {number} time */
  evictBefore(time) {
    this.#evictionEnd = time;
  }

  /** Throws what the SourceBuffer throws. */
  startNextOperation() {
    const buffer = this.#buffer;
    if (!buffer || buffer.updating || this.#appends[0]?.barrierTime) return;
    const append = this.#appends.shift();
    if (append) {
      // WebKitGTK lacks this method, and needs none for another H.264 level.
      if (append.mimeType) buffer.changeType?.(append.mimeType);
      if (Math.abs(append.offset - buffer.timestampOffset) >= OFFSET_TOLERANCE_S) buffer.timestampOffset = append.offset;
      buffer.appendBuffer(concatenateChunks(append.chunks));
    } else if (this.#evictionEnd > 0) {
      buffer.remove(0, this.#evictionEnd);
      this.#evictionEnd = 0;
    }
  }
}
