// Plays a channel in a <video> element. docs/integrating/player.md describes the interface.

import { CueDispatcher } from './cue_dispatcher.js';
import { EdgeList } from './edge_list.js';
import { FramePositions } from './frame_positions.js';
import { FrameSource } from './frame_source.js';
import { HlsPosition } from './hls_continuity.js';
import { HlsPlayback } from './hls_playback.js';
import { HlsSource } from './hls_source.js';
import { PlaybackReporter } from './playback_reporter.js';
import { fetchRecordingRange } from './recording_range.js';
import { RecordingSource } from './recording_source.js';
import { BROADCAST_END_PROBLEMS, makeChannelUrl, MediaSourceClass } from './source.js';
import { watchForStop } from './stop_watcher.js';

/**
 * @import { Language, Mark, Problem, Settings, Source, SourceListener } from './source.js'
 * @import { RecordingRange } from './recording_range.js'
 * @typedef {'connecting' | 'live' | 'buffering' | 'paused'} PlaybackState
 */

export const DELAYS = /** @type {const} */ (['smooth', 'default', 'lowest']);
/** @type {(Problem | null)[]} */
const FINAL_PROBLEMS = ['token-missing', 'token-invalid', 'token-expired', 'token-revoked'];
// A recording has its first segment a few seconds after the start, and is complete a few seconds after the end.
const RANGE_REQUEST_DELAYS_MS = { live: [1500, 3000, 6000, 12_000, 24_000], ended: [0, 1500, 3000, 6000, 12_000] };
// Shortly after the end, a new viewer gets the last frames first.
const MAX_LAST_FRAMES_MS = 3000;
// The recording lags the live position by up to this.
const MIN_REWIND_S = 6;

/**
 * Fires "change" when `state`, `languages`, `language`, `showsCaptions`, `overlayText`, `metadata`, `seekRange`, `position` or `marks` may have changed, and
 * "languagerefused", whose `detail` is a Problem, when its token does not allow a change of language.
 * "medialost" has a LostRange, and "metadata" a Cue.
 */
export class TracksplitPlayer extends EventTarget {
  /** @type {Language[]} */
  languages = [];
  /** @type {Mark[]} */
  marks = [];

  #video;
  /** @type {Settings} */
  #settings;
  #edges;
  #framePositions = new FramePositions();
  #hlsPosition = new HlsPosition();
  #cues = new CueDispatcher((detail) => {
    this.dispatchEvent(new CustomEvent('metadata', { detail }));
    this.#reportChange();
  });
  /** @type {Source | null} */
  #source = null;
  /** @type {PlaybackState} */
  #playbackState = 'connecting';
  /** @type {Problem | null} */
  #problem = null;
  /** @type {(() => void) | null} */
  #endStopWatch = null;
  #hasBroadcastEnded = false;
  #reporter;
  /** @type {RecordingRange | null} */
  #range = null;
  /** Whether `#range` has been asked for the live broadcast, or for the time after its end. @type {'live' | 'ended' | null} */
  #rangePhase = null;
  #firstPlayTime = Infinity;
  #lifetime = new AbortController();

  /** @param {HTMLVideoElement} video @param {Partial<Settings> & {channel: string}} options */
  constructor(video, { origin = new URL('.', import.meta.url), showsCaptions = true, delay = 'default', ...options }) {
    super();
    if (!options.channel) throw new TypeError('the option channel is missing');
    if (!DELAYS.includes(delay)) throw new TypeError(`delay=${delay} is invalid: expected one of ${DELAYS.join(', ')}`);
    this.#video = video;
    this.#settings = { ...options, origin, showsCaptions, delay };
    this.#edges = new EdgeList(this.#settings);
    this.#reporter = new PlaybackReporter(() => this.#source?.delayMs, (figures) => this.#sendReport(figures));
    globalThis.addEventListener?.('pagehide', () => this.#reporter.sendReport(), { signal: this.#lifetime.signal });

    /** @param {string} type @param {() => unknown} listener */
    const addListener = (type, listener) => video.addEventListener(type, listener, { signal: this.#lifetime.signal });
    addListener('playing', () => {
      this.#firstPlayTime = Math.min(this.#firstPlayTime, performance.now());
      if (!this.#isRecorded && !this.#hasBroadcastEnded) this.#updateRange('live');
      if (this.#playbackState !== 'paused') this.#setPlaybackState('live');
    });
    addListener('waiting', () => this.#playbackState === 'live' && this.#setPlaybackState('buffering'));
    addListener('pause', () => this.#handlePause());
    addListener('play', () => {
      if (this.#playbackState === 'paused') this.#isRecorded ? this.#setPlaybackState('buffering') : this.playLive();
    });
    addListener('timeupdate', () => {
      this.marks = this.#source?.updateMarks() ?? [];
      this.#reportChange();
    });
    this.#cues.followVideo(video, () => this.#source?.cues, this.#lifetime.signal);
    this.playLive();
  }

  get state() {
    if (this.#lifetime.signal.aborted) return 'destroyed';
    const isBehind = ['live', 'buffering'].includes(this.#playbackState) && this.#source?.isBehind;
    const isStalled = this.#playbackState === 'live' && this.#source?.isStalled;
    if (!this.#problem && this.#isRecorded && this.#playbackState === 'live') return this.#range?.isReplay ? 'replay' : 'rewound';
    return this.#problem ?? (isBehind ? 'behind' : isStalled ? 'buffering' : this.#playbackState);
  }

  get statistics() {
    return { ...this.#reporter.totals, delayMs: this.#source?.delayMs };
  }

  get transport() {
    return this.#source instanceof HlsPlayback ? 'hls' : 'frames';
  }

  /** For diagnostics: the edge that delivers the media. */
  get edgeAddress() {
    return this.#source?.edgeAddress;
  }

  /** For diagnostics: 0 is the best video, and 255 is audio alone. */
  get rendition() {
    return this.#source?.rendition;
  }

  /** For diagnostics: the hls.js instance. */
  get hls() {
    return this.#source instanceof HlsPlayback ? this.#source.hls : null;
  }

  get language() {
    return this.#source?.language ?? this.#settings.language;
  }

  set language(name) {
    this.#updateSettings({ language: name });
  }

  get overlayText() {
    return this.#source?.overlayTexts.getText(this.#video.currentTime, this.language ?? '') ?? '';
  }

  /** The data of the latest JSON cue up to the shown frame, or null. */
  get metadata() {
    return this.#cues.currentCues.get('json')?.data ?? null;
  }

  get showsCaptions() {
    return this.#settings.showsCaptions;
  }

  set showsCaptions(value) {
    this.#updateSettings({ showsCaptions: value });
  }

  /** In seconds since the start of the show; null unless it can be rewound or has a replay. */
  get seekRange() {
    return this.#range && { start: this.#range.start, end: this.#range.end, isReplay: this.#range.isReplay };
  }

  /** Within `seekRange`; null at the live position. */
  get position() {
    return this.#source instanceof RecordingSource ? this.#source.position : null;
  }

  get #isRecorded() {
    return this.#source instanceof RecordingSource;
  }

  playLive() {
    this.#replaceSource((listener) => MediaSourceClass && this.#settings.transport !== 'hls'
      ? new FrameSource(this.#video, this.#settings, this.#edges, listener, this.#framePositions)
      : new HlsSource(this.#video, this.#settings, this.#edges, listener, this.#hlsPosition));
  }

  /** The end of a live show is its live position. @param {number} position */
  seekTo(position) {
    const range = this.#range;
    if (!range || !Number.isFinite(position)) throw new RangeError(`position=${position} needs a seekRange`);
    if (!range.isReplay && position > range.end - MIN_REWIND_S) return void (this.#isRecorded && this.playLive());
    const target = Math.max(range.start, Math.min(position, range.end));
    if (!(this.#source instanceof RecordingSource && this.#source.trySeek(target))) this.#playRecording(range, target);
  }

  destroy() {
    this.#lifetime.abort();
    this.#reporter.destroy();
    // Without a source, the element may belong to another player by now.
    if (this.#source) this.#destroySource();
  }

  /** @param {RecordingRange} range @param {number} position */
  #playRecording(range, position) {
    this.#replaceSource((listener) => new RecordingSource(this.#video, this.#settings, this.#edges, listener, range, position,
      (resumedPosition) => this.#playRecording(range, resumedPosition)));
  }

  /** @param {(listener: SourceListener) => Source} createSource */
  #replaceSource(createSource) {
    if (this.#lifetime.signal.aborted) return;
    const wasRecorded = this.#isRecorded;
    this.#destroySource();
    const isSupported = MediaSourceClass || this.#video.canPlayType('application/vnd.apple.mpegurl');
    this.#problem = isSupported ? null : 'unsupported';
    this.#setPlaybackState('connecting');
    if (!isSupported) return;
    /** @type {SourceListener} */
    const listener = {
      onAttach: () => {
        if (this.#hasBroadcastEnded) this.#cues.reset();
        this.#hasBroadcastEnded = false;
        this.#startPlayback();
      },
      onProblem: (problem) => this.#handleProblem(problem),
      onChange: () => this.#reportChange(),
      onLanguageRefused: (detail) => this.dispatchEvent(new CustomEvent('languagerefused', { detail })),
      onLoss: (detail) => this.dispatchEvent(new CustomEvent('medialost', { detail })),
      onRestart: () => this.playLive(),
    };
    this.#source = createSource(listener);
    // A recording has a timeline of its own.
    if (wasRecorded !== this.#isRecorded) this.#cues.reset();
  }

  /** A viewer who comes after the end gets the replay. @param {'live' | 'ended'} phase */
  async #updateRange(phase) {
    if (this.#rangePhase === phase) return;
    this.#rangePhase = phase;
    this.#range = null;
    const hasWatched = performance.now() - this.#firstPlayTime > MAX_LAST_FRAMES_MS;
    for (const delayMs of RANGE_REQUEST_DELAYS_MS[phase]) {
      if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
      const isCurrent = () => this.#rangePhase === phase && !this.#lifetime.signal.aborted;
      const range = isCurrent() ? await fetchRecordingRange(this.#settings, this.#edges.lastAddress) : 'absent';
      if (!isCurrent() || range === 'absent') return;
      if (range === 'pending' || range.isReplay !== (phase === 'ended')) continue;
      this.#range = range;
      return range.isReplay && !hasWatched ? this.seekTo(0) : this.#reportChange();
    }
  }

  #destroySource() {
    this.#endStopWatch?.();
    this.#endStopWatch = null;
    this.#source?.destroy();
    this.#source = null;
    this.#detachMedia();
  }

  // Discards the buffer, and the spinner of an element that waits for data.
  #detachMedia() {
    this.#video.removeAttribute('src');
    this.#video.load();
    this.marks = [];
  }

  // Browsers allow sound only after a gesture, and some allow no playback at all.
  #startPlayback() {
    this.#setPlaybackState('connecting');
    this.#video.play().catch((error) => {
      if (error.name !== 'NotAllowedError' || !this.#source) return;
      if (this.#video.muted) return this.#handlePause();
      this.#video.muted = true;
      this.#startPlayback();
    });
  }

  #handlePause() {
    if (this.#video.ended || this.#video.error || !this.#video.paused || !this.#source) return;
    // Between two shows there is nothing to pause, and the source must keep waiting.
    if (this.#problem && this.#problem !== 'reconnecting') return;
    if (this.#isRecorded) return this.#setPlaybackState('paused');
    this.#source.stopLoading();
    // A new source discards the picture and reports the cause. After a stop, it waits for the next show.
    this.#endStopWatch ??= watchForStop(this.#settings, this.#edges, () => this.playLive());
    this.#problem = null;
    this.#setPlaybackState('paused');
  }

  /** @param {Problem | null} problem */
  #handleProblem(problem) {
    this.#problem = problem;
    this.#hasBroadcastEnded ||= BROADCAST_END_PROBLEMS.includes(problem);
    if (problem === 'stopped') this.#cues.reset();
    if (problem === 'stopped' || FINAL_PROBLEMS.includes(problem)) this.#range = this.#rangePhase = null;
    else if (BROADCAST_END_PROBLEMS.includes(problem)) this.#updateRange('ended');
    if (FINAL_PROBLEMS.includes(problem)) this.#destroySource();
    else if (problem === 'stopped' || (problem && problem !== 'reconnecting' && this.#video.readyState === 0)) this.#detachMedia();
    this.#reportChange();
  }

  /** @param {Partial<Settings>} changes */
  #updateSettings(changes) {
    Object.assign(this.#settings, changes);
    this.#source?.applySettings();
    this.#reportChange();
  }

  /** @param {PlaybackState} state */
  #setPlaybackState(state) {
    this.#playbackState = state;
    this.#reportChange();
  }

  /** @param {Record<string, number>} figures */
  #sendReport(figures) {
    if (this.#settings.sendsReports === false) return;
    const url = makeChannelUrl(this.#settings, 'report', this.edgeAddress ?? this.#edges.lastAddress);
    for (const [name, value] of Object.entries({ ...figures, transport: this.transport })) url.searchParams.set(name, String(value));
    // A lost report is not repeated, so that reports add no load to an outage.
    fetch(url, { method: 'POST', keepalive: true, priority: 'low' }).catch(() => {});
  }

  /** @returns {import('./playback_reporter.js').Phase} */
  #getPhase() {
    const isInterrupted = this.#problem && !['reconnecting', 'full'].includes(this.#problem);
    if (isInterrupted || this.#isRecorded || this.#playbackState === 'paused' || this.#lifetime.signal.aborted) return 'idle';
    if (this.#playbackState === 'connecting') return 'starting';
    return this.#playbackState === 'buffering' || this.#source?.isStalled ? 'frozen' : 'playing';
  }

  #reportChange() {
    this.#reporter.setPhase(this.#getPhase());
    if (this.#source?.languages.length) this.languages = this.#source.languages;
    this.dispatchEvent(new Event('change'));
  }
}
