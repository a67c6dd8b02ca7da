// Chooses a smaller picture while the browser's encoder cannot keep up. Chromium itself does that only after about 20 s.

// 720p, 480p and 360p.
const SCALES = [1, 1.5, 2];
const MIN_INTERVAL_MS = 1500;
// A hardware encoder overlaps frames, so its encoding time alone does not show an overload.
const OVERLOAD_BUSY_SHARE = 0.8;
const OVERLOAD_ENCODED_SHARE = 0.8;
const MAX_EXPECTED_BUSY_SHARE = 0.6;
const MIN_RETURN_DELAY_MS = 10_000;

/** Totals since the start of a session. @typedef {{capturedCount: number, encodedCount: number, encodeTimeMs: number}} EncoderTotals */

export class EncoderScaler {
  #index = 0;
  /** @type {EncoderTotals & {time: number} | undefined} */
  #previous;
  #returnTime = 0;
  // Doubles with each return, so that the size does not oscillate.
  #returnDelayMs = MIN_RETURN_DELAY_MS;

  /** Returns the divisor of the picture's sides if it changes. @param {EncoderTotals} totals @param {number} now */
  updateScale(totals, now) {
    const previous = this.#previous ??= { ...totals, time: now };
    if (now - previous.time < MIN_INTERVAL_MS) return undefined;
    this.#previous = { ...totals, time: now };
    const busyShare = (totals.encodeTimeMs - previous.encodeTimeMs) / (now - previous.time);
    const encodedShare = (totals.encodedCount - previous.encodedCount) / (totals.capturedCount - previous.capturedCount);
    const canReturn = this.#index > 0 && busyShare * (SCALES[this.#index] / SCALES[this.#index - 1]) ** 2 < MAX_EXPECTED_BUSY_SHARE;
    if (canReturn && now < this.#returnTime) return undefined;
    if (canReturn) this.#returnDelayMs *= 2;
    this.#returnTime = now + this.#returnDelayMs;
    if (canReturn) return SCALES[--this.#index];
    const isOverloaded = busyShare > OVERLOAD_BUSY_SHARE && encodedShare < OVERLOAD_ENCODED_SHARE;
    return isOverloaded && this.#index + 1 < SCALES.length ? SCALES[++this.#index] : undefined;
  }
}
