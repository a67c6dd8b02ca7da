// Adapts hls.js to a long or lossy path: its distance from the live edge, and its concurrent requests.

/** @import { default as Hls } from 'hls.js' */

const MIN_LATENCY_S = 1;
// A playlist lists at least 16 s.
const MAX_LATENCY_S = 11;
const LATENCY_IN_ROUND_TRIPS = 40;
const ROUND_TRIP_SAMPLE_COUNT = 9;
const LATENCY_GROWTH_PER_STALL = 0.15;
const PREFETCH_SEGMENT_COUNT = 2;
const STALL_EXPIRY_MS = 30_000;
// hls.js requests one part at a time, which cannot keep up on a path that needs more latency than this.
const MAX_PART_LATENCY_S = 3;
// A segment is listed up to 4 s after its start, and then has to be loaded.
const SEGMENT_DELAY_S = 5;

/** @param {number} roundTrip In seconds. @param {number} stallCount */
export function getLatencyOptions(roundTrip, stallCount) {
  const latency = Math.max(MIN_LATENCY_S, LATENCY_IN_ROUND_TRIPS * roundTrip) * (1 + LATENCY_GROWTH_PER_STALL * stallCount);
  const lowLatencyMode = latency <= MAX_PART_LATENCY_S;
  const liveSyncDuration = lowLatencyMode ? latency : Math.min(latency + SEGMENT_DELAY_S, MAX_LATENCY_S);
  return { lowLatencyMode, liveSyncDuration, liveMaxLatencyDuration: 1 + 2 * liveSyncDuration };
}

/** The first request may include a handshake. @param {URL} url */
export async function measureRoundTrip(url) {
  const durations = [];
  while (durations.length < 2) {
    const startTime = performance.now();
    await fetch(url, { method: 'HEAD', cache: 'no-store' });
    durations.push((performance.now() - startTime) / 1000);
  }
  return Math.min(...durations);
}

/** @param {Hls} hls @param {typeof Hls} HlsClass */
export function adaptLatency(hls, { Events, ErrorDetails }) {
  /** @type {number[]} */
  let roundTrips = [];
  /** @type {number[]} */
  let stallTimes = [];
  hls.on(Events.ERROR, (_, { details }) => {
    if (details === ErrorDetails.BUFFER_STALLED_ERROR) stallTimes.push(performance.now());
  });
  hls.on(Events.FRAG_LOADED, (_, { frag, part }) => {
    // Video may come from the browser's cache.
    if (frag.type !== 'audio') return;
    const { start, first } = (part ?? frag).stats.loading;
    roundTrips = [...roundTrips, (first - start) / 1000].slice(-ROUND_TRIP_SAMPLE_COUNT);
    stallTimes = stallTimes.filter((time) => performance.now() - time < STALL_EXPIRY_MS);
    if (roundTrips.length < ROUND_TRIP_SAMPLE_COUNT) return;
    const median = [...roundTrips].sort((left, right) => left - right)[ROUND_TRIP_SAMPLE_COUNT >> 1];
    Object.assign(hls.config, getLatencyOptions(median, stallTimes.length));
  });
}

/**
 * Loads the next video segments into the browser's cache. One request at a time spends most of it in slow start.
 * @param {Hls} hls @param {typeof Hls} HlsClass @param {AbortSignal} signal
 */
export function prefetchSegments(hls, { Events }, signal) {
  let lastRequestedNumber = 0;
  hls.on(Events.FRAG_LOADING, (_, { frag }) => {
    if (hls.lowLatencyMode || frag.type !== 'main' || frag.sn === 'initSegment') return;
    for (const { sn, url } of hls.levels[0].details?.fragments ?? []) {
      if (sn <= Math.max(frag.sn, lastRequestedNumber) || sn > frag.sn + PREFETCH_SEGMENT_COUNT) continue;
      lastRequestedNumber = sn;
      // hls.js repeats the request, and handles its failure.
      fetch(url, { signal }).then((response) => response.arrayBuffer()).catch(() => {});
    }
  });
}

/**
 * Without parts, hls.js 1.7.5 waits for the highest part index that it has seen, which an edge refuses as too far
 * ahead. The request then waits for the whole segment instead.
 * @param {XMLHttpRequest} request @param {string} url
 */
export function openSegmentRequest(request, url) {
  request.open('GET', url.replace(/&_HLS_part=\d+/, ''));
}
