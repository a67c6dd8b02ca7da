// Loads several video segments at once for hls.js. Its one request at a time cannot keep up on a long, lossy path.

/**
 * @import { default as Hls } from 'hls.js'
 * @import { RetryBudget } from './retry_policy.js'
 */

// With the audio and three playlists, more would exceed a browser's six connections to one host.
const PREFETCH_SEGMENT_COUNT = 2;
const HEDGE_DELAY_IN_SEGMENTS = 1.5;
const REQUEST_TIMEOUT_MS = 20_000;

/**
 * After an unlucky series of losses, one connection can stay slow for many seconds, so a second request races it.
 * @param {string} url @param {number} hedgeDelayMs @param {AbortController} requests @param {RetryBudget} budget
 */
async function fetchWithHedge(url, hedgeDelayMs, requests, budget) {
  /** @param {RequestCache} cache */
  const fetchBlob = (cache) => fetch(url, { cache, signal: requests.signal })
    .then((response) => (response.ok ? response.blob() : null)).catch(() => null);
  const timer = setTimeout(() => requests.abort(), REQUEST_TIMEOUT_MS);
  const request = fetchBlob('default');
  const fetchHedge = async () => {
    await new Promise((resolve) => setTimeout(resolve, hedgeDelayMs));
    // Without `no-store`, the browser's cache would make the hedge wait for the first request.
    const content = !requests.signal.aborted && budget.takeToken() && await fetchBlob('no-store');
    // A hedge that a busy edge refuses must not end the first request.
    return content || request;
  };
  const content = await Promise.race([request, fetchHedge()]);
  clearTimeout(timer);
  requests.abort();
  return content;
}

export class SegmentPrefetcher {
  #hls;
  #budget;
  #loadingNumber = Infinity;
  /** By path. @type {Map<string, {number: number, request: AbortController, content: Promise<Blob | null>}>} */
  #segments = new Map();

  /** @param {Hls} hls @param {typeof Hls} HlsClass @param {AbortSignal} signal @param {RetryBudget} budget */
  constructor(hls, { Events }, signal, budget) {
    this.#budget = budget;
    this.#hls = hls;
    hls.on(Events.FRAG_LOADING, (_, { frag }) => {
      if (frag.type !== 'main' || frag.sn === 'initSegment') return;
      this.#loadingNumber = hls.lowLatencyMode ? Infinity : frag.sn;
      this.#updateRequests();
    });
    hls.on(Events.LEVEL_UPDATED, () => this.#updateRequests());
    signal.addEventListener('abort', () => {
      this.#loadingNumber = Infinity;
      this.#updateRequests();
    });
  }

  /**
   * Opens `request` on the prefetched segment. Without one, hls.js loads `url`, and handles failures.
   * @param {XMLHttpRequest} request @param {string} url
   */
  async openRequest(request, url) {
    const content = await this.#segments.get(new URL(url).pathname)?.content;
    if (!content) return;
    const contentUrl = URL.createObjectURL(content);
    request.open('GET', contentUrl);
    // An open request keeps its blob.
    URL.revokeObjectURL(contentUrl);
  }

  #updateRequests() {
    const fragments = this.#hls.levels[this.#hls.loadLevel]?.details?.fragments ?? [];
    for (const [path, { number, request }] of this.#segments) {
      if (number >= this.#loadingNumber && fragments.some(({ url }) => new URL(url).pathname === path)) continue;
      request.abort();
      this.#segments.delete(path);
    }
    for (const { sn: number, url, duration } of fragments) {
      const path = new URL(url).pathname;
      const distance = number - this.#loadingNumber;
      if (distance < 0 || distance > PREFETCH_SEGMENT_COUNT || this.#segments.has(path)) continue;
      const request = new AbortController();
      const content = fetchWithHedge(url, 1000 * HEDGE_DELAY_IN_SEGMENTS * duration, request, this.#budget);
      this.#segments.set(path, { number, request, content });
    }
  }
}
