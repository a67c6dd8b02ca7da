// The retry policy of src/base/core/retry_policy.h, with the options of a viewer. Times are in milliseconds.

const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;
const MAX_RETRY_AFTER_MS = 60_000;
const BURST_COUNT = 8;
export const REFILL_INTERVAL_MS = 500;

/**
 * The first retry is immediate, unless the server has asked for a delay.
 * @param {number} failureCount Before the present failure. @param {number} retryAfterMs
 */
export function getRetryDelayMs(failureCount, retryAfterMs) {
  const backoffMs = failureCount && Math.min(MIN_BACKOFF_MS * 2 ** (failureCount - 1), MAX_BACKOFF_MS);
  return Math.max(backoffMs * (1 - Math.random() / 2), Math.min(retryAfterMs, MAX_RETRY_AFTER_MS) * (1 + Math.random() / 2));
}

/** A token bucket for a player's retries, hedges and probes. A success does not refill it. */
export class RetryBudget {
  #fullTime = -Infinity;

  /** Returns false if there is none. */
  takeToken() {
    if (this.#getShortageMs() > 0) return false;
    this.#fullTime = Math.max(this.#fullTime, performance.now()) + REFILL_INTERVAL_MS;
    return true;
  }

  /** Until the next token. The random part separates players that have emptied their budgets together. */
  getWaitMs() {
    return Math.max(this.#getShortageMs(), 0) + Math.random() * REFILL_INTERVAL_MS / 2;
  }

  #getShortageMs() {
    return this.#fullTime - (BURST_COUNT - 1) * REFILL_INTERVAL_MS - performance.now();
  }
}
