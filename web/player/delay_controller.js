// The adaptive buffer: derives the playback position and rate from arrival times. It does no I/O. Times are in seconds.
//
// A bundle's lateness is its arrival time minus the media time at which playback would have stalled without it.
// Playback never stalls if it stays further behind the clock than every lateness.

// Browsers stall with less than this in their buffer.
const DECODER_MARGIN_S = 0.11;
// The default also covers the failover of any one node.
const MIN_BUFFERS_S = { default: 0.32, lowest: DECODER_MARGIN_S };
const MAX_BUFFER_S = 4;
const INTERVAL_S = 1;
const INTERVAL_COUNT = 30;
const BASELINE_INTERVAL_COUNT = 5;
const JITTER_FACTOR = 1.25;
// Less than a frame's duration, by which each bundle of a backlog undercuts the one before.
const BACKLOG_STEP_S = 0.01;
const MAX_ERROR_S = 0.025;
const SEEK_ERROR_S = 1.5;
const RATE_STEP = 0.08;

export class DelayController {
  #minBuffer;
  #retransmissionTime = 0;
  /** The range of the lateness in each recent interval. @type {{start: number, min: number, max: number}[]} */
  #intervals = [];
  #direction = 0;

  /** @param {keyof typeof MIN_BUFFERS_S} delay */
  constructor(delay) {
    this.#minBuffer = MIN_BUFFERS_S[delay];
  }

  /** Reserves the time to repair a loss before the first one has happened. @param {number} handshakeTime */
  setHandshakeTime(handshakeTime) {
    this.#retransmissionTime = this.#minBuffer > DECODER_MARGIN_S ? 1.5 * handshakeTime : 0;
  }

  /**
   * Returns whether the bundle is part of a backlog, whose lateness says nothing about the network.
   * @param {number} now @param {number} mediaTime
   */
  addArrival(now, mediaTime) {
    const lateness = now - mediaTime;
    const isBacklog = this.#intervals.every(({ min }) => lateness < min - BACKLOG_STEP_S);
    if (isBacklog) this.#intervals = [];
    const last = this.#intervals.at(-1);
    if (last && now - last.start < INTERVAL_S) {
      last.min = Math.min(last.min, lateness);
      last.max = Math.max(last.max, lateness);
    } else if (this.#intervals.push({ start: now, min: lateness, max: lateness }) > INTERVAL_COUNT) {
      this.#intervals.shift();
    }
    return isBacklog;
  }

  /** Requires an arrival. @param {number} now */
  getTargetPosition(now) {
    const baseline = Math.min(...this.#intervals.slice(-BASELINE_INTERVAL_COUNT).map(({ min }) => min));
    // One outage, which may span adjacent intervals, does not predict another.
    const peaks = this.#intervals.map(({ max }) => max - baseline);
    const outageIndex = peaks.indexOf(Math.max(...peaks));
    const jitter = Math.max(0, ...peaks.filter((_, index) => Math.abs(index - outageIndex) > 1));
    const buffer = DECODER_MARGIN_S + Math.max(JITTER_FACTOR * jitter, this.#retransmissionTime);
    return now - baseline - Math.min(Math.max(buffer, this.#minBuffer), MAX_BUFFER_S);
  }

  /** @param {number} now @param {number} position @returns {{rate: number, seekPosition?: number}} */
  planCorrection(now, position) {
    const targetPosition = this.getTargetPosition(now);
    const error = targetPosition - position;
    if (error > SEEK_ERROR_S) return { rate: 1, seekPosition: targetPosition };
    // Each change of rate is audible, so a correction continues until the error is zero.
    if (Math.abs(error) > MAX_ERROR_S) this.#direction = Math.sign(error);
    else if (Math.sign(error) !== this.#direction) this.#direction = 0;
    return { rate: 1 + RATE_STEP * this.#direction };
  }
}
