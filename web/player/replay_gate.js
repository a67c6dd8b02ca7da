// Hides a replay: the decode-only frames before a frame from another encoder. MP4 cannot mark them, and only a seek makes
// every browser decode frames without showing them. So when playback reaches a replay, it seeks to the frame after it.

/**
 * @typedef {object} ReplayQueue
 * @property {number | undefined} replayTime The time of the frame after the first pending replay.
 * @property {() => void} releaseReplay
 */

const POLL_INTERVAL_MS = 5;
const POSITION_ROUNDING_S = 0.001;

export class ReplayGate {
  #video;
  #queue;
  #leadTime;
  #timer = 0;

  /** @param {HTMLVideoElement} video @param {ReplayQueue} queue @param {number} leadTime How early it seeks, in seconds. */
  constructor(video, queue, leadTime) {
    this.#video = video;
    this.#queue = queue;
    this.#leadTime = leadTime;
  }

  /** Repeats itself while a replay is pending. */
  checkPosition() {
    clearTimeout(this.#timer);
    const video = this.#video;
    const time = this.#queue.replayTime;
    if (time === undefined) return;
    this.#timer = setTimeout(() => this.checkPosition(), POLL_INTERVAL_MS);
    const canAdvance = video.readyState > video.HAVE_CURRENT_DATA;
    if (canAdvance && video.currentTime < time - this.#leadTime) return;
    video.currentTime = Math.max(video.currentTime, time + POSITION_ROUNDING_S);
    this.#queue.releaseReplay();
  }

  destroy() {
    clearTimeout(this.#timer);
  }
}
