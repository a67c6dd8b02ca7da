// Plays a channel in a <video> element. docs/hls.md describes the interface.

import './hls.min.js';

const RETRY_DELAY_MS = 1000;
const STATES_BY_STATUS = { 404: 'offline', 410: 'stopped', 415: 'unplayable' };
const TOKEN_PROBLEMS = ['missing', 'expired', 'revoked'];
const HLS_OPTIONS = {
  backBufferLength: 30,
  // After a stall, playback catches up slowly, or jumps if it is far behind.
  liveSyncDuration: 1,
  liveSyncOnStallIncrease: 0.1,
  liveMaxLatencyDuration: 3,
  maxLiveSyncPlaybackRate: 1.1,
};

function getOutputName(track) {
  return track.name.split(' ')[0];
}

// Avoids a freeze of 2 s in hls.js 1.7.5:
// 1. It has loaded the last listed part, and is still parsing it.
// 2. A playlist adds one short part, and completes the segment.
// 3. It appends the first part, finds the segment buffered to within 200 ms, and never loads the second.
function keepSegmentPartial({ frag, part }, playlist) {
  if (!playlist?.partList?.some(({ fragment, index }) => fragment.sn === frag.sn && index > part?.index)) return;
  for (const stream of Object.values(frag.elementaryStreams)) if (stream) stream.partial = true;
}

// Fires "change" when `state`, `languages`, `language`, `showsCaptions` or `marks` may have changed.
export class TracksplitPlayer extends EventTarget {
  state = 'connecting';
  languages = [];
  marks = [];
  // The current hls.js instance, for diagnostics.
  hls = null;

  #video;
  #url;
  #language;
  #showsCaptions;
  #lifetime = new AbortController();
  // Set while the player polls for a stream to play.
  #polling = null;
  // The latest playlists of the video and of the selected language, for their marks.
  #playlists = {};
  #lastShiftId = null;

  constructor(video, { channel, token, origin = new URL('.', import.meta.url), language, showsCaptions = true }) {
    super();
    this.#video = video;
    this.#language = language;
    this.#showsCaptions = showsCaptions;
    this.#url = new URL(`live/${encodeURIComponent(channel)}/index.m3u8`, origin);
    if (token) this.#url.searchParams.set('token', token);

    const addListener = (target, type, listener) =>
      target.addEventListener(type, listener, { signal: this.#lifetime.signal });
    addListener(video, 'playing', () => this.#setPlaybackState('live'));
    addListener(video, 'waiting', () => this.state === 'live' && this.#setPlaybackState('buffering'));
    addListener(video, 'pause', () => this.#handlePause());
    addListener(video, 'play', () => this.state === 'paused' && this.playLive());
    addListener(video, 'timeupdate', () => this.#updateMarks());
    for (const type of ['error', 'ended']) addListener(video, type, () => this.#pollForStream());
    this.playLive();
  }

  get language() {
    return this.languages[this.hls?.audioTrack]?.name ?? this.#language;
  }

  set language(name) {
    this.#language = name;
    this.#selectTracks();
  }

  get showsCaptions() {
    return this.#showsCaptions;
  }

  set showsCaptions(value) {
    this.#showsCaptions = value;
    this.#selectTracks();
  }

  playLive() {
    this.#disconnect();
    this.#setState('connecting');
    if (Hls.isSupported()) this.#attachHls();
    else if (this.#video.canPlayType('application/vnd.apple.mpegurl')) this.#video.src = this.#url;
    else return this.#setState('unsupported');
    this.#video.play().catch((error) => this.#handlePlayRefusal(error));
  }

  destroy() {
    this.#lifetime.abort();
    this.#disconnect();
  }

  #disconnect() {
    this.#stopPolling();
    this.#detachMedia();
  }

  // Discards the buffer, and the spinner of an element that waits for data.
  #detachMedia() {
    const { hls } = this;
    this.hls = null;
    hls?.destroy();
    this.#video.removeAttribute('src');
    this.#video.load();
    this.#playlists = {};
    this.marks = [];
  }

  #attachHls() {
    const hls = (this.hls = new Hls(HLS_OPTIONS));
    const addListener = (type, listener) => hls.on(type, (_, data) => hls === this.hls && listener(data));
    addListener(Hls.Events.AUDIO_TRACKS_UPDATED, ({ audioTracks }) => {
      this.languages = audioTracks.map((track) => ({ name: getOutputName(track), spokenLanguage: track.lang }));
      this.#selectTracks();
    });
    // hls.js applies its own default after this event. Later switches come from the video element's menu.
    addListener(Hls.Events.SUBTITLE_TRACKS_UPDATED, () => setTimeout(() => {
      this.#selectTracks();
      addListener(Hls.Events.SUBTITLE_TRACK_SWITCH, ({ id }) => {
        if (id >= 0 || this.#findCaptionIndex() >= 0) this.#showsCaptions = id >= 0;
        this.#reportChange();
      });
    }));
    addListener(Hls.Events.AUDIO_TRACK_SWITCHING, () => this.#reportChange());
    addListener(Hls.Events.AUDIO_TRACK_LOADED, ({ details }) => { this.#playlists.audio = details; });
    // The video element never ends if the last part is a gap, so the wait starts when the playlist ends.
    addListener(Hls.Events.LEVEL_LOADED, ({ details }) => {
      this.#playlists.video = details;
      if (!details.live) this.#pollForStream(hls.levels[0].uri);
    });
    addListener(Hls.Events.FRAG_PARSED, (data) =>
      keepSegmentPartial(data, this.#playlists[data.frag.type === 'audio' ? 'audio' : 'video']));
    addListener(Hls.Events.ERROR, ({ fatal, response }) => {
      if (fatal || [403, 410].includes(response?.code)) this.#pollForStream();
    });
    hls.attachMedia(this.#video);
    hls.loadSource(this.#url.href);
  }

  // Browsers allow sound only after a gesture, and some allow no playback at all.
  #handlePlayRefusal(error) {
    if (error.name !== 'NotAllowedError') return;
    if (this.#video.muted) return this.#handlePause();
    this.#video.muted = true;
    this.#video.play().catch((nextError) => this.#handlePlayRefusal(nextError));
  }

  #handlePause() {
    if (this.#video.ended || !this.#video.paused || this.state.startsWith('token-')) return;
    this.#stopPolling();
    this.hls?.stopLoad();
    this.#setState('paused');
  }

  // A channel that continues after `endedPlaylistUrl` does so as a new incarnation, under other URLs.
  async #pollForStream(endedPlaylistUrl) {
    if (this.#polling || this.state === 'paused') return;
    const { signal } = (this.#polling = new AbortController());
    for (let attempt = 0; !signal.aborted; ++attempt) {
      const response = await fetch(this.#url, { signal, cache: 'no-store' }).catch(() => null);
      const text = (await response?.text().catch(() => '')) ?? '';
      if (signal.aborted) return;
      if (response?.status === 403) {
        this.#disconnect();
        return this.#setState(`token-${TOKEN_PROBLEMS.find((problem) => text.includes(problem)) ?? 'invalid'}`);
      }
      const playlistUrl = response?.ok && new URL(text.trim().split('\n').pop(), response.url).href;
      if (attempt > 0 && playlistUrl && playlistUrl !== endedPlaylistUrl) return this.playLive();
      const state = STATES_BY_STATUS[response?.status] ?? 'reconnecting';
      if (state === 'stopped' || this.#video.readyState === 0) this.#detachMedia();
      this.#setState(endedPlaylistUrl && state !== 'stopped' ? 'ended' : state);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS * (1 + Math.random())));
    }
  }

  #stopPolling() {
    this.#polling?.abort();
    this.#polling = null;
  }

  #findCaptionIndex() {
    return this.hls.subtitleTracks.findIndex((track) => ['Captions', this.language].includes(getOutputName(track)));
  }

  #selectTracks() {
    if (!this.hls) return;
    const index = this.languages.findIndex(({ name }) => name === this.#language);
    if (index >= 0 && index !== this.hls.audioTrack) this.hls.audioTrack = index;
    this.hls.subtitleTrack = this.#showsCaptions ? this.#findCaptionIndex() : -1;
    this.#reportChange();
  }

  #updateMarks() {
    const now = this.hls?.playingDate;
    this.marks = Object.entries(this.#playlists).flatMap(([track, playlist]) =>
      Object.values(playlist.dateRanges)
        .filter((range) => range.startDate <= now && now <= range.endDate)
        .map((range) => ({ track, content: range.attr['X-CONTENT'] })));
    // A seek makes the browser take the audio's position from its timestamps again.
    const shift = Object.values(this.#playlists.audio?.dateRanges ?? {})
      .findLast((range) => range.attr['X-CONTENT'] === 'shifted' && range.endDate <= now);
    if (shift && shift.id !== this.#lastShiftId) {
      this.#lastShiftId = shift.id;
      this.#video.currentTime += 0.001;
    }
    this.#reportChange();
  }

  #setPlaybackState(state) {
    if (!this.#polling && this.state !== 'paused') this.#setState(state);
  }

  #setState(state) {
    this.state = state;
    this.#reportChange();
  }

  #reportChange() {
    this.dispatchEvent(new Event('change'));
  }
}
