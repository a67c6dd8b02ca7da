// Hides a replay: the decode-only frames before a frame from another encoder. MP4 cannot mark them, and only a seek makes
// every browser decode frames without showing them. So when playback reaches a replay, it seeks to the frame after it.

/**
 * @typedef {object} ReplayQueue Keeps a replay out of the element's buffer until it is released.
 * @property {number | undefined} replayTime The time of the frame after the first pending replay.
 * @property {number} [maxSkipTime] How much media before a replay a brief stall may skip, in seconds; by default all.
 * @property {() => void} releaseReplay
 */

const POLL_INTERVAL_MS = 5;
// Firefox can stop shortly before the end of its buffer while it reports HAVE_FUTURE_DATA. Polls are counted instead of
// time, because the position is stale after the page has been busy.
const MAX_STALLED_POLL_COUNT = 25;
// Longer than a seek or an append.
const MAX_DISTANT_STALLED_POLL_COUNT = 300;
// Less than a frame, so that the last picture before a replay is shown.
const LEAD_TIME_S = 0.02;
const POSITION_ROUNDING_S = 0.001;

export class ReplayGate {
  #video;
  #queue;
  #minPosition;
  #timer = 0;
  #polledPosition = NaN;
  #stalledPollCount = 0;

  /** @param {HTMLVideoElement} video @param {ReplayQueue} queue @param {number} minPosition It never seeks before this. */
  constructor(video, queue, minPosition = 0) {
    this.#video = video;
    this.#queue = queue;
    this.#minPosition = minPosition;
  }

  /** Repeats itself while a replay is pending. */
  checkPosition() {
    clearTimeout(this.#timer);
    const video = this.#video;
    const time = this.#queue.replayTime;
    if (time === undefined) return;
    this.#timer = setTimeout(() => this.checkPosition(), POLL_INTERVAL_MS);
    const isStalled = video.currentTime === this.#polledPosition && video.playbackRate > 0 && !video.paused;
    this.#stalledPollCount = isStalled ? this.#stalledPollCount + 1 : 0;
    this.#polledPosition = video.currentTime;
    const isDistant = time - video.currentTime > (this.#queue.maxSkipTime ?? Infinity) && video.played.length > 0;
    const canAdvance = isDistant ? this.#stalledPollCount < MAX_DISTANT_STALLED_POLL_COUNT
      : video.readyState > video.HAVE_CURRENT_DATA && this.#stalledPollCount < MAX_STALLED_POLL_COUNT;
    if (canAdvance && video.currentTime < time - LEAD_TIME_S) return;
    if (time >= this.#minPosition) video.currentTime = Math.max(video.currentTime, time + POSITION_ROUNDING_S);
    this.#queue.releaseReplay();
  }

  destroy() {
    clearTimeout(this.#timer);
  }
}
