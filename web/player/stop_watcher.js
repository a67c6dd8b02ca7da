// Tells a paused player, which has no connection, that an operator has stopped its channel or that its token is refused.

import { makeChannelUrl } from './source.js';

/**
 * @import { EdgeList } from './edge_list.js'
 * @import { Settings } from './source.js'
 */

const POLL_INTERVAL_MS = 3000;

/**
 * @param {Settings} settings @param {EdgeList} edges @param {() => void} onStop
 * @returns {() => void} Ends the polling.
 */
export function watchForStop(settings, edges, onStop) {
  let [failureCount, isActive] = [0, true];
  const timer = setInterval(async () => {
    const addresses = edges.listAddresses(edges.lastAddress);
    try {
      const response = await fetch(makeChannelUrl(settings, 'access', addresses[failureCount % addresses.length]),
        { cache: 'no-store', signal: AbortSignal.timeout(POLL_INTERVAL_MS) });
      // The edge checks the token first, so a refused token would hide a stop.
      if (/stopped|token/.test(await response.text()) && response.status === 403 && isActive) onStop();
    } catch {
      ++failureCount;
    }
  }, POLL_INTERVAL_MS);
  return () => {
    isActive = false;
    clearInterval(timer);
  };
}
