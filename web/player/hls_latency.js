// Adapts the distance of hls.js from the live edge to a long or lossy path.

/** @import { default as Hls, Loader, LoaderContext, LoaderStats, PlaylistLoaderConstructor } from 'hls.js' */

const MIN_LATENCY_S = 1;
// A playlist lists at least 16 s.
const MAX_LATENCY_S = 11;
const LATENCY_IN_ROUND_TRIPS = 40;
const ROUND_TRIP_SAMPLE_COUNT = 9;
const LATENCY_GROWTH_PER_STALL = 0.15;
const STALL_EXPIRY_MS = 30_000;
// hls.js requests one part at a time, which cannot keep up on a path that needs more latency than this.
const MAX_PART_LATENCY_S = 3;
// Each change between parts and segments interrupts playback, so a return to parts needs a margin and a stable path.
const MAX_RETURN_LATENCY_S = 2;
const MIN_SEGMENT_MODE_MS = STALL_EXPIRY_MS;
// A segment is listed up to 4 s after its start, and then has to be loaded.
const SEGMENT_DELAY_S = 5;
// The playlists of one player.
const MAX_BLOCKING_REQUEST_COUNT = 3;
// A third of a part.
const POLL_INTERVAL_MS = 80;

/** Of all players in the page. @type {LoaderStats[]} */
let blockingRequests = [];

/** Returns false at the limit. @param {LoaderStats} request */
function reserveBlockingRequest(request) {
  blockingRequests = blockingRequests.filter(({ aborted, loading }) =>
    !aborted && !loading.first && performance.now() - loading.start < 1000 * MAX_LATENCY_S);
  return blockingRequests.length < MAX_BLOCKING_REQUEST_COUNT && blockingRequests.push(request) > 0;
}

/** @param {string} blockingUrl @param {string} previousText @param {() => boolean} isActive */
async function pollForChange(blockingUrl, previousText, isActive) {
  const url = new URL(blockingUrl);
  for (const name of ['_HLS_msn', '_HLS_part']) url.searchParams.delete(name);
  const fetchText = () => fetch(url, { cache: 'no-store' }).then((response) => response.text()).catch(() => null);
  while (isActive() && await fetchText() === previousText) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/** @param {number} roundTrip In seconds. @param {number} stallCount @param {number} maxPartLatency In seconds. */
export function getLatencyOptions(roundTrip, stallCount, maxPartLatency = MAX_PART_LATENCY_S) {
  const latency = Math.max(MIN_LATENCY_S, LATENCY_IN_ROUND_TRIPS * roundTrip) * (1 + LATENCY_GROWTH_PER_STALL * stallCount);
  const lowLatencyMode = latency <= maxPartLatency;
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
  // The first choice rests on two requests, so the first measurement may correct it.
  let partModeTime = NaN;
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
    const now = performance.now();
    if (hls.config.lowLatencyMode || Number.isNaN(partModeTime)) partModeTime = now;
    const returnLatency = now - partModeTime < MIN_SEGMENT_MODE_MS ? 0 : MAX_RETURN_LATENCY_S;
    Object.assign(hls.config, getLatencyOptions(median, stallTimes.length, partModeTime === now ? MAX_PART_LATENCY_S : returnLatency));
  });
}

/**
 * While it loads whole segments, hls.js 1.7.5 still reloads playlists as for parts. It waits for the highest part index
 * that it has seen, which an edge refuses as too far ahead, and times out before a long segment has ended.
 *
 * A blocking reload also occupies one of the browser's six connections to the edge. Those beyond a limit for the page
 * poll first, so that several players leave connections for their media.
 * @param {typeof Hls} HlsClass @param {() => boolean} isLoadingParts
 */
export function makePlaylistLoader({ DefaultConfig }, isLoadingParts) {
  /** The last of each playlist, by path. @type {Map<string, string>} */
  const playlistTexts = new Map();
  return /** @type {PlaylistLoaderConstructor} */ (class extends DefaultConfig.loader {
    /** @type {Loader<LoaderContext>['load']} */
    load(context, config, callbacks) {
      const [path] = context.url.split('?');
      const { onSuccess } = callbacks;
      callbacks.onSuccess = (response, ...details) => {
        playlistTexts.set(path, String(response.data));
        onSuccess(response, ...details);
      };
      if (!context.url.includes('_HLS_msn') || reserveBlockingRequest(this.stats)) return this.#sendRequest(context, config, callbacks);
      // hls.js resets the context when it discards the loader.
      this.context = context;
      const isActive = () => !!this.context && !this.stats.aborted;
      pollForChange(context.url, playlistTexts.get(path) ?? '', isActive)
        .then(() => isActive() && this.#sendRequest(context, config, callbacks));
    }

    /** @type {Loader<LoaderContext>['load']} */
    #sendRequest(context, config, callbacks) {
      if (isLoadingParts()) return super.load(context, config, callbacks);
      context.url = context.url.replace(/&_HLS_part=\d+/, '');
      super.load(context, { ...config, loadPolicy: DefaultConfig.playlistLoadPolicy.default }, callbacks);
    }
  });
}
