// The adaptive buffer: derives the playback position and rate from arrival times. It does no I/O. Times are in seconds.
//
// A bundle's lateness is its arrival time minus the media time at which playback would have stalled without it.
// Playback never stalls if it stays further behind the clock than every lateness.

// Browsers stall with this much left in their buffer, or more with a slow audio device.
export const STALL_LEVELS_S = { default: 0.1, firefox: 0.17 };
const MAX_STALL_LEVEL_S = 0.4;
const STALL_LEVEL_STEP_S = 0.03;
// Chromium's level varies by this much. If it stalls before the player holds it, the freeze lasts 0.33 s however short the
// outage is. Only `lowest` takes that risk.
const STALL_MARGINS_S = { smooth: 0.02, default: 0.02, lowest: 0 };
// The default covers the failover of an edge, a merger or an audio processor, and of a video processor that has a
// duplicate. Without one, that freezes the picture for 0.2 to 0.4 s, which `smooth` shortens by its 170 ms of further
// delay. Choose it where a rare freeze costs more than delay (journal/player.md).
const MIN_BUFFERS_S = { smooth: 0.35, default: 0.18, lowest: 0 };
// Above the stall level. Bundles end at audio packets, so their lateness varies by this much on any network.
const MIN_RESERVE_S = 0.05;
// A rise of the lateness within this range is taken for a failover. Once two have happened within the window, the buffer
// leaves only a short freeze of the next one.
const FAILOVER = { minGap: 0.15, maxGap: 0.5, duration: 3, window: 600, toleratedFreeze: 0.1 };
const MAX_BUFFER_S = 4;
const INTERVAL_S = 1;
const INTERVAL_COUNT = 30;
const BASELINE_INTERVAL_COUNT = 5;
const JITTER_FACTOR = 1.25;
// Less than a frame's duration, by which each bundle of a backlog undercuts the one before.
const BACKLOG_STEP_S = 0.01;
// A larger backlog belongs to one outage even while it does not shrink.
const LARGE_BACKLOG_S = 2;
const MAX_ERROR_S = 0.02;
const SEEK_ERROR_S = 0.8;
// A slow link delivers its first backlog while playback runs, and the rate would need over 8 s to remove this much.
const START_SEEK_ERROR_S = 0.25;
const START_INTERVAL_COUNT = 2;
// Half a semitone.
const RATE_STEP = 0.03;
const SMOOTHING_S = 0.4;

export class DelayController {
  /** The buffer below which the browser stalls. */
  stallLevel;

  #delay;
  #retransmissionTime = 0;
  /** The range of the lateness in each recent interval. @type {{start: number, min: number, max: number}[]} */
  #intervals = [];
  /** @type {{time: number, gap: number}[]} */
  #failovers = [];
  #lastLateness = Infinity;
  #direction = 0;
  #smoothedError = 0;
  #correctionTime = -Infinity;

  /** @param {keyof typeof MIN_BUFFERS_S} delay @param {number} stallLevel */
  constructor(delay, stallLevel = STALL_LEVELS_S.default) {
    this.stallLevel = Math.max(stallLevel, STALL_LEVELS_S.default + STALL_MARGINS_S[delay]);
    this.#delay = delay;
  }

  /** Reserves the time to repair a loss before the first one has happened. @param {number} handshakeTime */
  setHandshakeTime(handshakeTime) {
    this.#retransmissionTime = this.#delay === 'lowest' ? 0 : 1.5 * handshakeTime;
  }

  /** @param {number} level The buffer at a stall. It may include media that arrived just after it. */
  addStall(level) {
    if (level > this.stallLevel) this.stallLevel = Math.min(level, this.stallLevel + STALL_LEVEL_STEP_S, MAX_STALL_LEVEL_S);
  }

  /**
   * Returns whether the bundle is part of a backlog, whose lateness says nothing about the network.
   * @param {number} now @param {number} mediaTime
   */
  addArrival(now, mediaTime) {
    const lateness = now - mediaTime;
    this.#recordFailover(now, lateness - this.#lastLateness);
    this.#lastLateness = lateness;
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
    // It lasts until its backlog has arrived, which may take many intervals.
    const backlogs = this.#intervals.map(({ min }) => min - baseline);
    let [firstIndex, lastIndex] = [outageIndex - 1, outageIndex + 1];
    while (backlogs[firstIndex] > LARGE_BACKLOG_S) --firstIndex;
    while (backlogs[lastIndex] > (peaks[lastIndex + 1] < peaks[lastIndex] ? MIN_RESERVE_S : LARGE_BACKLOG_S)) ++lastIndex;
    const jitter = Math.max(0, ...peaks.filter((_, index) => index < firstIndex || index > lastIndex));
    const reserve = Math.max(MIN_RESERVE_S + JITTER_FACTOR * Math.max(jitter - MIN_RESERVE_S, 0), this.#retransmissionTime,
      this.#getFailoverReserve());
    return now - baseline - Math.max(Math.min(this.stallLevel + reserve, MAX_BUFFER_S), MIN_BUFFERS_S[this.#delay]);
  }

  /** @param {number} now @param {number} position @returns {{rate: number, seekPosition?: number}} */
  planCorrection(now, position) {
    const targetPosition = this.getTargetPosition(now);
    const error = targetPosition - position;
    const isStarting = this.#intervals.length === START_INTERVAL_COUNT;
    if (error > (isStarting ? START_SEEK_ERROR_S : SEEK_ERROR_S)) return { rate: 1, seekPosition: targetPosition };
    // Firefox reports its position in steps of 40 ms, so the measured error only nudges the predicted one.
    const elapsed = Math.min(now - this.#correctionTime, SMOOTHING_S);
    const predictedError = this.#smoothedError - this.#direction * RATE_STEP * elapsed;
    this.#smoothedError = predictedError + (error - predictedError) * elapsed / SMOOTHING_S;
    this.#correctionTime = now;
    // Each change of rate is audible, so a correction continues until the error is zero.
    if (Math.abs(this.#smoothedError) > MAX_ERROR_S) this.#direction = Math.sign(this.#smoothedError);
    else if (Math.sign(this.#smoothedError) !== this.#direction) this.#direction = 0;
    return { rate: 1 + RATE_STEP * this.#direction };
  }

  /** @param {number} now @param {number} gap By which this bundle is later than the previous one. */
  #recordFailover(now, gap) {
    if (now - this.#failovers[0]?.time > FAILOVER.window) this.#failovers.shift();
    if (gap < FAILOVER.minGap || gap > FAILOVER.maxGap || this.#delay === 'lowest') return;
    const last = this.#failovers.at(-1);
    if (last && now - last.time < FAILOVER.duration) last.gap = Math.max(last.gap, gap);
    else this.#failovers.push({ time: now, gap });
  }

  #getFailoverReserve() {
    const gaps = this.#failovers.map(({ gap }) => gap).sort((first, second) => second - first);
    return (gaps[1] ?? 0) - FAILOVER.toleratedFreeze;
  }
}
