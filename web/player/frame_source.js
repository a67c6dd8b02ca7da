// Plays a channel frame by frame: connects the stream client to the element's media, captions and position.

import { CaptionTrack } from './caption_track.js';
import { CueList } from './cue_list.js';
import { DelayController, STALL_LEVELS_S } from './delay_controller.js';
import { MediaWriter } from './media_writer.js';
import { Rendition, UnitFlag } from './messages.js';
import { OverlayTexts } from './overlay_texts.js';
import { PlaybackSteering } from './playback_steering.js';
import { ReplayGate } from './replay_gate.js';
import { getRetryDelayMs } from './retry_policy.js';
import { BROADCAST_END_PROBLEMS, IS_FIREFOX, makeChannelUrl, MediaSourceClass, RETRY_DELAY_MS } from './source.js';
import { StreamClient } from './stream_client.js';

/**
 * @import { Bundle } from './edge_connection.js'
 * @import { EdgeList } from './edge_list.js'
 * @import { FramePositions } from './frame_positions.js'
 * @import { ChannelDescription, Unit } from './messages.js'
 * @import { Language, Mark, Problem, Settings, Source, SourceListener } from './source.js'
 *
 * @typedef {object} Timeline The state that belongs to one MediaSource.
 * @property {MediaWriter} writer
 * @property {DelayController} controller
 * @property {PlaybackSteering} steering
 * @property {ReplayGate} replayGate
 * @property {{time: number, marks: Mark[]}[]} bundleMarks From the element's position on.
 */

// A longer gap starts a new timeline instead of being filled with silence.
const MAX_GAP_S = 12;
const MAX_LIVE_LAG_MS = 1500;
const OMITTED_VIDEO = { track: 'video', content: 'omitted' };

/** @param {string} track @param {Unit | undefined} unit @returns {Mark[]} */
function getUnitMarks(track, unit) {
  const flags = unit?.flags ?? 0;
  if (flags & UnitFlag.withheld) return [{ track, content: 'withheld' }];
  if (flags & UnitFlag.fallback) return [{ track, content: 'unprocessed' }];
  return flags & UnitFlag.repeated ? [{ track, content: 'repeated' }] : [];
}

/** @implements {Source} */
export class FrameSource {
  /** @type {Language[]} */
  languages = [];
  overlayTexts = new OverlayTexts();
  cues = new CueList();

  #video;
  #settings;
  #listener;
  #edges;
  #client;
  #captions;
  #positions;
  /** The incarnation and output delay of the element's media. Languages with equal delays share their video. */
  #outputKey = '';
  #loading = new AbortController();
  /** @type {Timeline | null} */
  #timeline = null;
  /** @type {string | undefined} */
  #describedLanguage;
  /** By language. @type {Map<string | undefined, number>} */
  #delaysMs = new Map();
  /** @type {Problem | null} */
  #problem = null;
  #isDiscontinuous = false;
  #wasBehind = false;
  #hasBroadcastEnded = false;

  /**
   * @param {HTMLVideoElement} video @param {Settings} settings @param {EdgeList} edges @param {SourceListener} listener
   * @param {FramePositions} positions
   */
  constructor(video, settings, edges, listener, positions) {
    this.#positions = positions;
    this.#edges = edges;
    this.#video = video;
    this.#settings = settings;
    this.#listener = listener;
    const url = makeChannelUrl(settings, 'stream', edges.lastAddress);
    url.protocol = url.protocol.replace('http', 'ws');
    this.#client = new StreamClient(url, settings, edges, {
      onDiscontinuity: (isSkip) => {
        this.#isDiscontinuous = true;
        // The last frames of a broadcast play after its end, so its cues stay until the next one.
        if (this.#hasBroadcastEnded) this.cues = new CueList();
        this.#hasBroadcastEnded = false;
        if (isSkip) this.#endTimeline();
      },
      onLanguageKept: (language, problem) => {
        const isRefused = language !== (settings.language ?? '');
        settings.language = language;
        if (isRefused) listener.onLanguageRefused(problem);
        listener.onChange();
      },
      onLoss: (range) => listener.onLoss(range),
      onCues: (cues) => cues.forEach((cue) => this.cues.addCue(cue)),
      onBlocked: () => this.#fallBackToHls(),
      onDescription: (description) => this.#handleDescription(description),
      onBundle: (bundle) => this.#handleBundle(bundle),
      onProblem: (problem) => this.#handleProblem(problem),
    });
    this.#captions = new CaptionTrack(video);
    this.#captions.isShown = settings.showsCaptions;
    const { signal } = this.#loading;
    video.addEventListener('error', () => this.#handleMediaError(video.error), { signal });
    video.textTracks.addEventListener('change', this.#handleCaptionMenu);
  }

  get language() {
    return this.languages.find(({ name }) => name === this.#settings.language)?.name ?? this.#describedLanguage;
  }

  get edgeAddress() {
    return this.#client.address;
  }

  get rendition() {
    return this.#client.rendition;
  }

  get delayMs() {
    const liveTime = this.#timeline?.bundleMarks.at(-1)?.time;
    return liveTime && 1000 * (liveTime - this.#video.currentTime) + this.#client.lagMs;
  }

  get isBehind() {
    return this.#client.lagMs > MAX_LIVE_LAG_MS;
  }

  get isStalled() {
    return !!this.#timeline?.steering.isStalled;
  }

  updateMarks() {
    const bundleMarks = this.#timeline?.bundleMarks ?? [];
    while (bundleMarks[1]?.time <= this.#video.currentTime) bundleMarks.shift();
    return bundleMarks[0]?.marks ?? [];
  }

  applySettings() {
    this.#captions.isShown = this.#settings.showsCaptions;
    // An output with another delay is at another position, so the stream cannot continue at its cursor.
    const delayMs = this.#delaysMs.get(this.#settings.language || this.languages[0]?.name);
    if (delayMs !== undefined && delayMs !== this.#delaysMs.get(this.#describedLanguage)) return this.#listener.onRestart();
    this.#client.selectLanguage(this.#settings.language ?? '');
  }

  stopLoading() {
    this.#loading.abort();
    this.#timeline?.steering.destroy();
    this.#timeline?.replayGate.destroy();
    this.#client.close();
  }

  destroy() {
    this.stopLoading();
    this.#positions.savePosition(this.#outputKey, this.#video);
    this.#video.textTracks.removeEventListener('change', this.#handleCaptionMenu);
    this.#captions.destroy();
    URL.revokeObjectURL(this.#video.src);
  }

  #handleCaptionMenu = () => {
    this.#settings.showsCaptions = this.#captions.isShown;
    this.#listener.onChange();
  };

  /** @param {ChannelDescription} description */
  #handleDescription({ language, sourceLanguage, outputs, delaysMs }) {
    this.#delaysMs = new Map(outputs.map(({ name }, index) => [name, delaysMs[index] ?? 0]));
    this.#describedLanguage = language;
    const languages = outputs.map(({ name, isUntranslated }) => {
      if (name === 'original') return { name, spokenLanguage: sourceLanguage || 'und' };
      return { name, spokenLanguage: isUntranslated ? undefined : name };
    });
    // A page that rebuilds its menu for each new list would otherwise close it at every hedge.
    if (JSON.stringify(languages) !== JSON.stringify(this.languages)) {
      this.languages = languages;
      // The client has dropped the viewer's language if an earlier show lacked it.
      if (this.language !== language) this.applySettings();
    }
    this.#listener.onChange();
  }

  /** @param {Bundle} bundle */
  #handleBundle(bundle) {
    if (this.#problem) this.#listener.onProblem(null);
    this.#problem = null;
    if (this.#wasBehind !== this.isBehind) this.#listener.onChange();
    this.#wasBehind = this.isBehind;
    const frame = bundle.frames.at(-1);
    const { time } = bundle;
    if (time !== undefined) {
      const timeline = this.#selectTimeline(time);
      const now = performance.now() / 1000;
      const isBacklog = timeline.controller.addArrival(now, Math.min(timeline.writer.audioEnd || time, time));
      const isAudioOnly = bundle.rendition === Rendition.audioOnly;
      // On a link that carries no video, a few segments of a bandwidth probe already delay the sound as much as a handshake.
      timeline.controller.setHandshakeTime((isAudioOnly ? this.#client.handshakeMs : this.#client.handshakeLatencyMs) / 1000);
      timeline.writer.writeBundle(bundle, time);
      const videoMarks = isAudioOnly ? [OMITTED_VIDEO] : getUnitMarks('video', frame);
      timeline.bundleMarks.push({ time, marks: [...videoMarks, ...getUnitMarks('audio', bundle.packets[0])] });
      timeline.replayGate.checkPosition();
      if (timeline.steering.cannotStart) return this.#fallBackToHls();
      timeline.steering.steerPlayback(now, timeline.writer.audioEnd, isBacklog);
    }
    for (const each of bundle.frames) if (each.flags & UnitFlag.keyframe) this.overlayTexts.addKeyframe(each);
    for (const caption of bundle.captions) this.#captions.addCaption(caption);
  }

  /** A new incarnation keeps the picture if its timestamps continue. @param {number} time */
  #selectTimeline(time) {
    const gap = time - (this.#timeline?.bundleMarks.at(-1)?.time ?? NaN);
    const canContinue = gap < MAX_GAP_S && (gap > 0 || !this.#isDiscontinuous);
    this.#isDiscontinuous = false;
    const previousKey = this.#outputKey;
    this.#outputKey = `${this.#client.incarnation} ${this.#delaysMs.get(this.#describedLanguage)}`;
    if (this.#timeline && canContinue) return this.#timeline;

    this.#positions.savePosition(previousKey, this.#video);
    const minPosition = this.#positions.getMinPosition(this.#outputKey, time);
    this.#endTimeline();
    // Chromium keeps drawing a cue that is removed after its media.
    this.#captions.removeCues();
    const mediaSource = new /** @type {typeof MediaSource} */ (MediaSourceClass)();
    // ManagedMediaSource opens only without AirPlay.
    this.#video.disableRemotePlayback = true;
    URL.revokeObjectURL(this.#video.src);
    this.#video.src = URL.createObjectURL(mediaSource);
    const controller = new DelayController(this.#settings.delay ?? 'default', STALL_LEVELS_S[IS_FIREFOX ? 'firefox' : 'default']);
    const writer = new MediaWriter(mediaSource, (error) => this.#handleMediaError(error));
    this.#timeline = {
      writer,
      replayGate: new ReplayGate(this.#video, writer, minPosition),
      controller,
      steering: new PlaybackSteering(this.#video, controller, () => this.#listener.onChange(), minPosition),
      bundleMarks: [],
    };
    this.#listener.onAttach();
    return this.#timeline;
  }

  #endTimeline() {
    this.#timeline?.steering.destroy();
    this.#timeline?.replayGate.destroy();
    this.#timeline = null;
  }

  /** @param {Problem} problem */
  #handleProblem(problem) {
    // Only an accepted viewer gets a description, so one that waits asks for the other edges.
    if (problem !== this.#problem && problem !== 'reconnecting') this.#edges.probeAddress(this.#edges.lastAddress);
    if (problem === 'ended') {
      this.#timeline?.writer.endStream();
      this.#captions.removeCues();
    }
    if (problem !== 'reconnecting') this.#endTimeline();
    this.#hasBroadcastEnded ||= BROADCAST_END_PROBLEMS.includes(problem);
    this.#problem = problem;
    this.#listener.onProblem(problem);
  }

  /** @param {unknown} error */
  #handleMediaError(error) {
    if (this.#loading.signal.aborted || !this.#timeline) return;
    if (error instanceof DOMException && error.name === 'NotSupportedError') return this.#fallBackToHls();
    this.#client.close();
    this.#endTimeline();
    this.#listener.onProblem('reconnecting');
    setTimeout(() => this.#loading.signal.aborted || this.#listener.onRestart(), getRetryDelayMs(0, RETRY_DELAY_MS));
  }

  #fallBackToHls() {
    this.#settings.transport = 'hls';
    this.#listener.onRestart();
  }
}
