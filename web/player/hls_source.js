// Plays a channel's HLS: with hls.js, or natively in a browser without MSE.

import { handleFatalErrors } from './hls_continuity.js';
import { adaptLatency, getLatencyOptions, makePlaylistLoader, measureRoundTrip } from './hls_latency.js';
import { HlsPlayback, loadHlsClass } from './hls_playback.js';
import { HlsReplays } from './hls_replays.js';
import { ReplayGate } from './replay_gate.js';
import { getRetryDelayMs } from './retry_policy.js';
import { SegmentPrefetcher } from './segment_prefetcher.js';
import { getTokenProblem, makeChannelUrl, MediaSourceClass, MIN_SEEK_DISTANCE_S, RETRY_DELAY_MS } from './source.js';

/**
 * @import { DateRange, FragParsedData, LevelDetails } from 'hls.js'
 * @import { EdgeList } from './edge_list.js'
 * @import { HlsPosition } from './hls_continuity.js'
 * @import { Language, Problem, Settings, Source, SourceListener } from './source.js'
 */

/** @type {Record<number, Problem>} */
const PROBLEMS_BY_STATUS = { 404: 'offline', 410: 'stopped', 415: 'unplayable' };
const POLL_TIMEOUT_MS = 10_000;
// Whole segments on a long path have a larger target, at which playback is not live any more.
const MAX_LIVE_LATENCY_S = 8;
// The longest wait for an ended playlist's last frames while the next incarnation is live.
const MAX_PLAYOUT_MS = 2000;

/** Each playlist lists the ranges of all renditions. @param {DateRange} range @param {string} playlistUrl */
function isOfRendition({ attr }, playlistUrl) {
  return [undefined, new URL(playlistUrl).pathname.split('/').at(-2)].includes(attr['X-RENDITION']);
}

/**
 * Avoids a freeze of 2 s in hls.js 1.7.5:
 * 1. It has loaded the last listed part, and is still parsing it.
 * 2. A playlist adds one short part, and completes the segment.
 * 3. It appends the first part, finds the segment buffered to within 200 ms, and never loads the second.
 * @param {FragParsedData} data @param {LevelDetails | undefined} playlist
 */
function keepSegmentPartial({ frag, part }, playlist) {
  if (!part || !playlist?.partList?.some(({ fragment, index }) => fragment.sn === frag.sn && index > part.index)) return;
  for (const stream of Object.values(frag.elementaryStreams)) if (stream) stream.partial = true;
}

/** @implements {Source} */
export class HlsSource extends HlsPlayback {
  #video;
  #settings;
  #listener;
  #edges;
  #address;
  #position;
  #playlistName;
  #replays = new HlsReplays();
  #replayGate;
  #isCheckingEdge = false;
  #loading = new AbortController();
  #isPolling = false;
  #hasBeenLive = false;
  /** The latest playlists of the video and of the selected language. @type {Record<string, LevelDetails>} */
  #playlists = {};
  #lastShiftId = '';

  /**
   * @param {HTMLVideoElement} video @param {Settings} settings @param {EdgeList} edges @param {SourceListener} listener
   * @param {HlsPosition} position
   */
  constructor(video, settings, edges, listener, position) {
    super(settings, listener);
    this.#position = position;
    this.#video = video;
    this.#settings = settings;
    this.#listener = listener;
    this.#playlistName = this.#choosePlaylistName();
    this.#edges = edges;
    this.#address = edges.lastAddress;
    this.#replayGate = new ReplayGate(video, this.#replays);
    this.#loading.signal.addEventListener('abort', () => this.#replayGate.destroy());
    video.addEventListener('waiting', () => this.#checkEdge(), { signal: this.#loading.signal });
    this.#checkEdge();
    for (const type of ['error', 'ended']) {
      video.addEventListener(type, () => this.#pollForStream(), { signal: this.#loading.signal });
    }
    if (MediaSourceClass) {
      this.#attachHls().catch(() => this.#pollForStream());
    } else {
      video.src = this.#playlistUrl.href;
      listener.onAttach();
    }
  }

  get edgeAddress() {
    return this.#address;
  }

  get delayMs() {
    return this.hls ? 1000 * this.hls.latency : undefined;
  }

  get isBehind() {
    return !!this.hls && this.hls.latency > Math.min(this.hls.maxLatency, MAX_LIVE_LATENCY_S);
  }

  get #playlistUrl() {
    return makeChannelUrl(this.#settings, this.#playlistName, this.#address);
  }

  updateMarks() {
    const now = this.hls?.playingDate;
    if (!now) return [];
    const ranges = Object.entries(this.#playlists).flatMap(([track, { dateRanges, url }]) =>
      Object.values(dateRanges).flatMap((range) => range?.attr['X-CONTENT'] && range.startDate <= now && isOfRendition(range, url)
        ? [{ track, content: range.attr['X-CONTENT'], id: range.id, isOver: (range.endDate ?? now) < now }] : []));
    // A seek makes the browser take the audio's position from its timestamps again.
    const shift = ranges.findLast(({ content, isOver }) => content === 'shifted' && isOver);
    if (shift && shift.id !== this.#lastShiftId) {
      this.#lastShiftId = shift.id;
      this.#video.currentTime += MIN_SEEK_DISTANCE_S;
    }
    return ranges.filter(({ isOver }) => !isOver).map(({ track, content }) => ({ track, content }));
  }

  applySettings() {
    if (this.hls && this.#choosePlaylistName() !== this.#playlistName) this.#listener.onRestart();
    else super.applySettings();
  }

  /** @protected @param {Language[]} languages */
  setLanguages(languages) {
    const otherNames = this.#position.delayedLanguages.filter((name) => !languages.some((each) => each.name === name));
    this.languages = [...languages, ...otherNames.map((name) => ({ name, spokenLanguage: name }))];
    // hls.js cannot be destroyed within its own event.
    if (this.#choosePlaylistName() === this.#playlistName) this.applySettings();
    else setTimeout(() => this.applySettings());
  }

  stopLoading() {
    this.#loading.abort();
    this.hls?.stopLoad();
  }

  destroy() {
    this.#loading.abort();
    this.#destroyHls();
  }

  /** A delayed language has playlists of its own, in which the video waits for it. */
  #choosePlaylistName() {
    return this.#position.delayedLanguages.includes(this.#settings.language ?? '') ? 'delayed/index.m3u8' : 'index.m3u8';
  }

  #destroyHls() {
    if (this.hls) this.#position.savePosition(this.hls, this.#video, this.#playlists.video);
    this.destroyHls();
  }

  /** Restarts at another edge if this one does not answer. */
  async #checkEdge() {
    if (this.#isCheckingEdge) return;
    this.#isCheckingEdge = true;
    const { signal } = this.#loading;
    this.#isCheckingEdge = !await this.#edges.probeAddress(this.#address);
    if (!this.#isCheckingEdge || signal.aborted) return;
    // The same edge is asked first, because a full link also delays its answer.
    const endSearch = this.#edges.searchAddresses((address) => {
      endSearch();
      this.#isCheckingEdge = false;
      if (address !== this.#address) this.#listener.onRestart();
    }, this.#address);
    signal.addEventListener('abort', endSearch);
  }

  /** Restarts at another edge if that serves the channel. A cut-off or full edge answers probes. @param {number} attempt */
  async #tryOtherEdge(attempt) {
    const addresses = this.#edges.listAddresses().filter((address) => address !== this.#address);
    if (addresses.length === 0 || !this.#edges.retryBudget.takeToken()) return;
    const address = addresses[attempt % addresses.length];
    const response = await fetch(makeChannelUrl(this.#settings, this.#playlistName, address),
      { signal: AbortSignal.timeout(POLL_TIMEOUT_MS), cache: 'no-store' }).catch(() => null);
    if (!response?.ok || this.#loading.signal.aborted) return;
    this.#edges.recordFailure(this.#address);
    this.#edges.lastAddress = address;
    this.#listener.onRestart();
  }

  async #attachHls() {
    const [roundTrip, HlsClass] = await Promise.all([
      measureRoundTrip(makeChannelUrl(this.#settings, 'access', this.#address)), loadHlsClass()]);
    if (this.#loading.signal.aborted) return;
    const { Events } = HlsClass;
    const hls = (this.hls = new HlsClass({
      backBufferLength: 30, liveSyncOnStallIncrease: 0, maxLiveSyncPlaybackRate: 1.1, ...getLatencyOptions(roundTrip, 0),
      xhrSetup: (request, url) => prefetcher.openRequest(request, url),
      pLoader: makePlaylistLoader(HlsClass, () => this.hls?.lowLatencyMode ?? true),
    }));
    adaptLatency(hls, HlsClass);
    /** @type {SegmentPrefetcher} */
    const prefetcher = new SegmentPrefetcher(hls, HlsClass, this.#loading.signal, this.#edges.retryBudget);
    hls.on(Events.MANIFEST_PARSED, (_, { sessionData }) => {
      this.#position.delayedLanguages = sessionData?.['tracksplit.delayed-languages']?.VALUE.split(',') ?? [];
    });
    this.followTracks(hls, HlsClass);
    hls.on(Events.AUDIO_TRACK_LOADED, (_, { details }) => { this.#playlists.audio = details; });
    // The video element never ends if the last part is a gap, so the wait starts when the playlist ends.
    hls.on(Events.LEVEL_LOADED, (_, { details }) => {
      this.#playlists.video = details;
      this.#hasBeenLive ||= details.live;
      if (!details.live) this.#pollForStream(hls.levels.map(({ uri }) => uri));
    });
    hls.once(Events.LEVEL_UPDATED, (_, { details }) => this.#position.restorePosition(hls, this.#video, details, this.#loading.signal));
    hls.on(Events.FRAG_PARSED, (_, data) =>
      keepSegmentPartial(data, this.#playlists[data.frag.type === 'audio' ? 'audio' : 'video']));
    this.#replays.interceptAppends(hls, HlsClass, this.#video, () => this.#replayGate.checkPosition());
    hls.on(Events.ERROR, (_, { type }) => {
      if (type === HlsClass.ErrorTypes.NETWORK_ERROR) this.#checkEdge();
    });
    const canResume = async () => await this.#edges.probeAddress(this.#address) && !this.#loading.signal.aborted && !this.#isPolling;
    handleFatalErrors(hls, HlsClass, canResume, () => this.#pollForStream());
    hls.attachMedia(this.#video);
    hls.loadSource(this.#playlistUrl.href);
    this.#listener.onAttach();
  }

  /** @param {string[]} [endedPlaylistUrls] A channel that continues does so as a new incarnation, under other URLs. */
  async #pollForStream(endedPlaylistUrls) {
    if (this.#isPolling) return;
    this.#isPolling = true;
    const { signal } = this.#loading;
    for (let attempt = 0; !signal.aborted; ++attempt) {
      const response = await fetch(this.#playlistUrl, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS), cache: 'no-store' })
        .catch(() => null);
      const text = (await response?.text().catch(() => '')) ?? '';
      if (signal.aborted) return;
      if (!response) this.#checkEdge();
      if (response?.status === 503) this.#tryOtherEdge(attempt);
      const isReplay = text.includes('tracksplit.replay');
      const playlistUrl = response?.ok && !isReplay && new URL(text.trim().split('\n').pop() ?? '', response.url).href;
      if (playlistUrl && !endedPlaylistUrls?.includes(playlistUrl)) {
        if (attempt > 0) return this.#listener.onRestart();
        if (endedPlaylistUrls) return this.#restartAtPlaylistEnd();
      }
      const problem = response?.status === 403 ? getTokenProblem(text) : PROBLEMS_BY_STATUS[response?.status ?? 0] ?? 'reconnecting';
      // hls.js would attach its media again, and load it from the browser's cache.
      if (problem === 'stopped') this.#destroyHls();
      // A show that was over before the viewer came would play under the notice of its end.
      if (endedPlaylistUrls && !this.#hasBeenLive && !this.#position.hasPlayed(this.#playlists.video)) this.#destroyHls();
      this.#listener.onProblem(isReplay || endedPlaylistUrls && (response?.ok || problem === 'offline') ? 'ended' : problem);
      if (!this.#video.src) this.hls?.stopLoad();
      await new Promise((resolve) => setTimeout(resolve, getRetryDelayMs(attempt, RETRY_DELAY_MS)));
    }
  }

  /** The element fires no `ended` if the last part is a gap. */
  #restartAtPlaylistEnd() {
    const remainingMs = 1000 * (this.#playlists.video.edge - this.#video.currentTime);
    setTimeout(() => this.#loading.signal.aborted || this.#listener.onRestart(), Math.min(remainingMs, MAX_PLAYOUT_MS));
  }
}
