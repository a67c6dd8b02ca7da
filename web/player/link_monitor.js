// Tells a full link from a failed edge. Behind a full link, silences are normal, and a hedge only adds traffic.
// It does no I/O. Times are in milliseconds.

const MAX_EDGE_SILENCE_MS = 80;
// Covers the drift between the source's clock and the viewer's.
const BASELINE_DRIFT = 0.01;
// Stages vary their delay by less than this.
const MIN_LAG_MS = 250;
const MAX_ALLOWANCE_MS = 5000;
const SILENCE_EXPIRY_MS = 10_000;
const SILENCE_MARGIN = 1.5;

export class LinkMonitor {
  /** How much later than at best the last bundle arrived. */
  lagMs = 0;

  #baseline = Infinity;
  #bundleTime = 0;
  /** @type {{end: number, duration: number}[]} */
  #silences = [];

  /** @param {number} now @param {number} mediaTime */
  addBundle(now, mediaTime) {
    this.#baseline = Math.min(this.#baseline + BASELINE_DRIFT * (now - this.#bundleTime), now - mediaTime);
    this.#bundleTime = now;
    this.lagMs = now - mediaTime - this.#baseline;
  }

  /** The edge had nothing to send, so the link did not cause the silence before or after the heartbeat. */
  addHeartbeat() {
    this.#baseline += 2 * MAX_EDGE_SILENCE_MS;
  }

  /**
   * A page receives only whole messages, so a keyframe on a slow link is a silence.
   * @param {number} now @param {number} duration @param {boolean} willRecur It then counts without a second one.
   */
  addSilence(now, duration, willRecur) {
    if (duration <= MAX_EDGE_SILENCE_MS) return;
    this.#silences.push(...Array(willRecur ? 2 : 1).fill({ end: now, duration }));
  }

  restartTimeline() {
    this.#baseline = Infinity;
    this.lagMs = 0;
  }

  /** Returns by how much the link may extend a silence. @param {number} now */
  getAllowanceMs(now) {
    this.#silences = this.#silences.filter(({ end }) => now - end < SILENCE_EXPIRY_MS);
    // One outage does not predict another, so the second longest counts.
    const duration = this.#silences.map(({ duration }) => duration).sort((left, right) => right - left)[1] ?? 0;
    const lagMs = this.lagMs < MIN_LAG_MS ? 0 : this.lagMs;
    return Math.min(Math.max(SILENCE_MARGIN * duration - MAX_EDGE_SILENCE_MS, lagMs), MAX_ALLOWANCE_MS);
  }
}
