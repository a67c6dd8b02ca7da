// Measures the start-up time, the freezes and the delay of one player, and reports them every 30 s.

/** @typedef {'starting' | 'playing' | 'frozen' | 'idle'} Phase */

const REPORT_INTERVAL_MS = 30_000;
// The first report comes at a random time, so that a crowd's reports do not add to the load of its start.
const MIN_FIRST_DELAY_MS = 5000;
// Edges refuse more.
const MAX_DURATION_MS = 90_000;
const MAX_FREEZE_COUNT = 360;

export class PlaybackReporter {
  /** Since the player's creation. `startupMs` is of its latest start. */
  totals = { startupMs: NaN, watchMs: 0, freezeCount: 0, freezeMs: 0 };

  #getDelayMs;
  #send;
  /** @type {Phase} */
  #phase = 'idle';
  #phaseTime = performance.now();
  #startTime = 0;
  #reported = { ...this.totals };
  #hasNewStart = false;
  #timer = 0;

  /** @param {() => number | undefined} getDelayMs @param {(figures: Record<string, number>) => void} send */
  constructor(getDelayMs, send) {
    this.#getDelayMs = getDelayMs;
    this.#send = send;
    this.#scheduleReport(MIN_FIRST_DELAY_MS + Math.random() * (REPORT_INTERVAL_MS - MIN_FIRST_DELAY_MS));
  }

  /** A start in the middle of playback, as at another edge, counts as a freeze. @param {Phase} phase */
  setPhase(phase) {
    const now = performance.now();
    const isWatching = this.#phase === 'playing' || this.#phase === 'frozen';
    if (phase === 'starting' && isWatching) phase = 'frozen';
    if (phase === 'frozen' && !isWatching) phase = 'starting';
    if (isWatching) this.totals.watchMs += now - this.#phaseTime;
    if (this.#phase === 'frozen') this.totals.freezeMs += now - this.#phaseTime;
    if (phase === 'frozen' && this.#phase === 'playing') ++this.totals.freezeCount;
    if (phase === 'starting' && this.#phase === 'idle') this.#startTime = now;
    if (phase === 'playing' && this.#phase === 'starting') {
      this.totals.startupMs = now - this.#startTime;
      this.#hasNewStart = true;
    }
    this.#phase = phase;
    this.#phaseTime = now;
  }

  /** Sends what has happened since the previous report, if anything. */
  sendReport() {
    this.setPhase(this.#phase);
    const { startupMs, watchMs, freezeCount, freezeMs } = this.totals;
    const durations = {
      watch_ms: watchMs - this.#reported.watchMs,
      freeze_ms: freezeMs - this.#reported.freezeMs,
      startup_ms: this.#hasNewStart ? startupMs : NaN,
      delay_ms: (this.#phase === 'playing' ? this.#getDelayMs() : NaN) ?? NaN,
    };
    if (durations.watch_ms === 0) return;
    this.#send({
      ...Object.fromEntries(Object.entries(durations).filter(([, value]) => value >= 0)
        .map(([name, value]) => [name, Math.round(Math.min(value, MAX_DURATION_MS))])),
      freeze_count: Math.min(freezeCount - this.#reported.freezeCount, MAX_FREEZE_COUNT),
    });
    this.#reported = { ...this.totals };
    this.#hasNewStart = false;
  }

  destroy() {
    clearTimeout(this.#timer);
    this.sendReport();
    this.setPhase('idle');
  }

  /** @param {number} delayMs */
  #scheduleReport(delayMs) {
    this.#timer = setTimeout(() => {
      this.#scheduleReport(REPORT_INTERVAL_MS);
      this.sendReport();
    }, delayMs);
  }
}
