// The edges that a player knows, and which of them have failed. It outlives the player's sources.

import { REFILL_INTERVAL_MS, RetryBudget } from './retry_policy.js';
import { makeChannelUrl } from './source.js';

/** @import { Settings } from './source.js' */

const FAILURE_EXPIRY_MS = 5000;
// Four probes at most are open, which is within a browser's six connections to one host.
const PROBE_TIMEOUT_MS = 2000;

export class EdgeList {
  retryBudget = new RetryBudget();

  #settings;
  /** @type {string[]} */
  #addresses = [];
  /** @type {Map<string, number>} */
  #failureTimes = new Map();

  /** @param {Settings} settings */
  constructor(settings) {
    this.#settings = settings;
    this.originAddress = new URL(settings.origin).host;
    /** The address that answered last. */
    this.lastAddress = this.originAddress;
  }

  /** @param {string} address The edge that has answered. @param {string[]} otherAddresses */
  setAddresses(address, otherAddresses) {
    this.lastAddress = address;
    if (!this.#settings.isProxied && otherAddresses.length > 0) this.#addresses = [...otherAddresses, address];
  }

  /** @param {string} address */
  recordFailure(address) {
    this.#failureTimes.set(address, performance.now());
  }

  /** @param {string} address */
  hasFailed(address) {
    return this.#getFailureAge(address) < FAILURE_EXPIRY_MS;
  }

  /** Those that have failed recently come last. @param {string} [preferredAddress] */
  listAddresses(preferredAddress) {
    const preferred = preferredAddress && !this.#settings.isProxied ? [preferredAddress] : [];
    return [...new Set([...preferred, ...this.#addresses, this.originAddress])]
      .sort((left, right) => this.#getFailureAge(right) - this.#getFailureAge(left));
  }

  /** Learns the other edges from the one at `address`, and returns whether it answered. @param {string} address */
  async probeAddress(address, timeoutMs = PROBE_TIMEOUT_MS) {
    try {
      const response = await fetch(makeChannelUrl(this.#settings, 'edges', address),
        { cache: 'no-store', signal: AbortSignal.timeout(timeoutMs) });
      if (response.status >= 500) return false;
      this.setAddresses(address, (response.ok && (await response.text()).match(/\S+/g)) || []);
      return true;
    } catch {
      return false;
    }
  }

  /** Returns whether the edge at `address` still accepts the player's token, if there is one. @param {string} address */
  async checkAccess(address) {
    if (!this.#settings.token) return true;
    const response = await fetch(makeChannelUrl(this.#settings, 'access', address),
      { method: 'HEAD', cache: 'no-store', signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).catch(() => null);
    return !!response?.ok;
  }

  /**
   * Probes the addresses in turn. New requests notice the end of an outage sooner than TCP's retransmissions, and
   * Firefox delays a WebSocket by up to a minute after failed ones.
   * @param {(address: string, probeMs: number) => void} onReachable Runs for each answer.
   * @param {string} [firstAddress]
   * @returns {() => void} Ends the search.
   */
  searchAddresses(onReachable, firstAddress) {
    const addresses = this.listAddresses(firstAddress);
    let [probeCount, isActive] = [0, true];
    const probeNextAddress = async () => {
      if (!this.retryBudget.takeToken()) return;
      const address = addresses[probeCount % addresses.length];
      // The first probes may take longer, so that a very slow path is found too.
      const timeoutMs = probeCount++ < addresses.length ? 5 * PROBE_TIMEOUT_MS : PROBE_TIMEOUT_MS;
      const startTime = performance.now();
      if (await this.probeAddress(address, timeoutMs) && isActive) onReachable(address, performance.now() - startTime);
    };
    // The players of one edge start to search together.
    let timer = setTimeout(() => {
      timer = setInterval(probeNextAddress, REFILL_INTERVAL_MS);
      probeNextAddress();
    }, REFILL_INTERVAL_MS * (1 - Math.random() / 2));
    probeNextAddress();
    return () => {
      isActive = false;
      clearInterval(timer);
    };
  }

  /** @param {string} address */
  #getFailureAge(address) {
    return Math.min(performance.now() - (this.#failureTimes.get(address) ?? -Infinity), FAILURE_EXPIRY_MS);
  }
}
