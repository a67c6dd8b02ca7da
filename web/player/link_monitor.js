// Tells a full link from a failed edge. Behind a full link, silences are normal, and a hedge only adds traffic.
// It does no I/O. Times are in milliseconds.

const MAX_EDGE_SILENCE_MS = 80;
// Covers the drift between the source's clock and the viewer's.
const BASELINE_DRIFT = 0.01;
// Stages vary their delay by less than this.
const MIN_LAG_MS = 250;
const MAX_ALLOWANCE_MS = 5000;
// A keyframe of the best rendition at 400 kbit/s, and a retransmission.
const BACKLOG_ALLOWANCE_MS = 2500;
const SILENCE_EXPIRY_MS = 10_000;
const SILENCE_MARGIN = 1.5;

export class LinkMonitor {
  /** How much later than at best the last bundle arrived. */
  lagMs = 0;

  #baseline = Infinity;
  #bundleTime = 0;
  /** The lag at which the backlog of a suspected silence has arrived. */
  #recoveredLagMs = Infinity;
  /** @type {{end: number, duration: number}[]} */
  #silences = [];

  /** @param {number} now @param {number} mediaTime */
  addBundle(now, mediaTime) {
    this.#baseline = Math.min(this.#baseline + BASELINE_DRIFT * (now - this.#bundleTime), now - mediaTime);
    this.#bundleTime = now;
    this.lagMs = now - mediaTime - this.#baseline;
    if (this.lagMs <= this.#recoveredLagMs) this.#recoveredLagMs = Infinity;
  }

  /** A silence has started a hedge. If the edge caused it, the backlog will arrive at once; otherwise the link is full. */
  addSuspicion() {
    this.#recoveredLagMs = Math.min(this.#recoveredLagMs, this.lagMs + MAX_EDGE_SILENCE_MS / 2);
  }

  /** The edge had nothing to send, so the link did not cause the silence before or after the heartbeat. */
  addHeartbeat() {
    this.#baseline += 2 * MAX_EDGE_SILENCE_MS;
    this.#recoveredLagMs = Infinity;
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
    const backlogMs = this.lagMs > this.#recoveredLagMs ? BACKLOG_ALLOWANCE_MS : 0;
    return Math.min(Math.max(SILENCE_MARGIN * duration - MAX_EDGE_SILENCE_MS, lagMs, backlogMs), MAX_ALLOWANCE_MS);
  }
}
