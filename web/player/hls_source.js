// Plays a channel's HLS: with hls.js, or natively in a browser without MSE.

import { adaptLatency, getLatencyOptions, makePlaylistLoader, measureRoundTrip } from './hls_latency.js';
import { SegmentPrefetcher } from './segment_prefetcher.js';
import { getTokenProblem, makeChannelUrl, MediaSourceClass, RETRY_DELAY_MS } from './source.js';

/**
 * @import { default as Hls, FragParsedData, LevelDetails } from 'hls.js'
 * @import { Language, Problem, Settings, Source, SourceListener } from './source.js'
 */

/** @type {Record<number, Problem>} */
const PROBLEMS_BY_STATUS = { 404: 'offline', 410: 'stopped', 415: 'unplayable' };

/** @param {{name: string}} track */
function getOutputName(track) {
  return track.name.split(' ')[0];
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
export class HlsSource {
  /** @type {Language[]} */
  languages = [];
  /** @type {Hls | null} */
  hls = null;

  #video;
  #settings;
  #listener;
  #url;
  #loading = new AbortController();
  #isPolling = false;
  /** The latest playlists of the video and of the selected language. @type {Record<string, LevelDetails>} */
  #playlists = {};
  #lastShiftId = '';

  /** @param {HTMLVideoElement} video @param {Settings} settings @param {SourceListener} listener */
  constructor(video, settings, listener) {
    this.#video = video;
    this.#settings = settings;
    this.#listener = listener;
    this.#url = makeChannelUrl(settings, 'index.m3u8');
    for (const type of ['error', 'ended']) {
      video.addEventListener(type, () => this.#pollForStream(), { signal: this.#loading.signal });
    }
    if (MediaSourceClass) {
      this.#attachHls().catch(() => this.#pollForStream());
    } else {
      video.src = this.#url.href;
      listener.onAttach();
    }
  }

  get language() {
    return this.languages[this.hls?.audioTrack ?? -1]?.name;
  }

  updateMarks() {
    const now = this.hls?.playingDate;
    if (!now) return [];
    const ranges = Object.entries(this.#playlists).flatMap(([track, { dateRanges }]) =>
      Object.values(dateRanges).flatMap((range) => range && range.startDate <= now
        ? [{ track, content: range.attr['X-CONTENT'], id: range.id, isOver: (range.endDate ?? now) < now }] : []));
    // A seek makes the browser take the audio's position from its timestamps again.
    const shift = ranges.findLast(({ content, isOver }) => content === 'shifted' && isOver);
    if (shift && shift.id !== this.#lastShiftId) {
      this.#lastShiftId = shift.id;
      this.#video.currentTime += 0.001;
    }
    return ranges.filter(({ isOver }) => !isOver).map(({ track, content }) => ({ track, content }));
  }

  applySettings() {
    if (!this.hls) return;
    const index = this.languages.findIndex(({ name }) => name === this.#settings.language);
    if (index >= 0 && index !== this.hls.audioTrack) this.hls.audioTrack = index;
    this.hls.subtitleTrack = this.#settings.showsCaptions ? this.#findCaptionIndex(this.hls) : -1;
    this.#listener.onChange();
  }

  stopLoading() {
    this.#loading.abort();
    this.hls?.stopLoad();
  }

  destroy() {
    const { hls } = this;
    this.#loading.abort();
    this.hls = null;
    hls?.destroy();
  }

  async #attachHls() {
    const [roundTrip] = await Promise.all([
      measureRoundTrip(makeChannelUrl(this.#settings, 'access')), import(new URL('hls.min.js', import.meta.url).href)]);
    if (this.#loading.signal.aborted) return;
    /** @type {typeof Hls} */
    const HlsClass = Reflect.get(globalThis, 'Hls');
    const { Events } = HlsClass;
    const hls = (this.hls = new HlsClass({
      backBufferLength: 30, liveSyncOnStallIncrease: 0, maxLiveSyncPlaybackRate: 1.1, ...getLatencyOptions(roundTrip, 0),
      xhrSetup: (request, url) => prefetcher.openRequest(request, url),
      pLoader: makePlaylistLoader(HlsClass, () => this.hls?.lowLatencyMode ?? true),
    }));
    adaptLatency(hls, HlsClass);
    /** @type {SegmentPrefetcher} */
    const prefetcher = new SegmentPrefetcher(hls, HlsClass, this.#loading.signal);
    hls.on(Events.AUDIO_TRACKS_UPDATED, (_, { audioTracks }) => {
      this.languages = audioTracks.map((track) => ({ name: getOutputName(track), spokenLanguage: track.lang }));
      this.applySettings();
    });
    // hls.js applies its own default after this event. Later switches come from the video element's menu.
    hls.on(Events.SUBTITLE_TRACKS_UPDATED, () => setTimeout(() => {
      this.applySettings();
      this.hls?.on(Events.SUBTITLE_TRACK_SWITCH, (_, { id }) => {
        if (this.hls && (id >= 0 || this.#findCaptionIndex(hls) >= 0)) this.#settings.showsCaptions = id >= 0;
        this.#listener.onChange();
      });
    }));
    hls.on(Events.AUDIO_TRACK_SWITCHING, () => this.#listener.onChange());
    hls.on(Events.AUDIO_TRACK_LOADED, (_, { details }) => { this.#playlists.audio = details; });
    // The video element never ends if the last part is a gap, so the wait starts when the playlist ends.
    hls.on(Events.LEVEL_LOADED, (_, { details }) => {
      this.#playlists.video = details;
      if (!details.live) this.#pollForStream(hls.levels[0].uri);
    });
    hls.on(Events.FRAG_PARSED, (_, data) =>
      keepSegmentPartial(data, this.#playlists[data.frag.type === 'audio' ? 'audio' : 'video']));
    hls.on(Events.ERROR, (_, { fatal, response }) => {
      if (fatal || [403, 410].includes(response?.code ?? 0)) this.#pollForStream();
    });
    hls.attachMedia(this.#video);
    hls.loadSource(this.#url.href);
    this.#listener.onAttach();
  }

  /** @param {string} [endedPlaylistUrl] A channel that continues does so as a new incarnation, under other URLs. */
  async #pollForStream(endedPlaylistUrl) {
    if (this.#isPolling) return;
    this.#isPolling = true;
    const { signal } = this.#loading;
    for (let attempt = 0; !signal.aborted; ++attempt) {
      const response = await fetch(this.#url, { signal, cache: 'no-store' }).catch(() => null);
      const text = (await response?.text().catch(() => '')) ?? '';
      if (signal.aborted) return;
      if (response?.status === 403) return this.#listener.onProblem(getTokenProblem(text));
      const playlistUrl = response?.ok && new URL(text.trim().split('\n').pop() ?? '', response.url).href;
      if (attempt > 0 && playlistUrl && playlistUrl !== endedPlaylistUrl) return this.#listener.onRestart();
      const problem = PROBLEMS_BY_STATUS[response?.status ?? 0] ?? 'reconnecting';
      this.#listener.onProblem(endedPlaylistUrl && problem !== 'stopped' ? 'ended' : problem);
      if (!this.#video.src) this.hls?.stopLoad();
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS * (1 + Math.random())));
    }
  }

  /** @param {Hls} hls */
  #findCaptionIndex(hls) {
    return hls.subtitleTracks.findIndex((track) => ['Captions', this.language].includes(getOutputName(track)));
  }
}
