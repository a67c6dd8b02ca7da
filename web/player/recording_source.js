// Plays a channel's recording: the rewound broadcast, or its replay.

import { HlsPlayback, loadHlsClass } from './hls_playback.js';
import { HlsReplays } from './hls_replays.js';
import { fetchRecordingRange } from './recording_range.js';
import { ReplayGate } from './replay_gate.js';
import { makeChannelUrl, MediaSourceClass } from './source.js';
import { watchForStop } from './stop_watcher.js';

/**
 * @import { EdgeList } from './edge_list.js'
 * @import { RecordingRange } from './recording_range.js'
 * @import { Settings, Source, SourceListener } from './source.js'
 */

const LOAD_POLICY = {
  default: {
    maxTimeToFirstByteMs: 4000,
    maxLoadTimeMs: 30_000,
    timeoutRetry: { maxNumRetry: 1, retryDelayMs: 0, maxRetryDelayMs: 0 },
    errorRetry: { maxNumRetry: 1, retryDelayMs: 500, maxRetryDelayMs: 500 },
  },
};

/** @implements {Source} */
export class RecordingSource extends HlsPlayback {
  isBehind = false;
  delayMs = undefined;

  #video;
  #settings;
  #edges;
  #listener;
  #onResume;
  /** The recording's time at the element's time zero, to within a segment. */
  #origin = 0;
  #startPosition;
  #replays = new HlsReplays();
  #lifetime = new AbortController();

  /**
   * @param {HTMLVideoElement} video @param {Settings} settings @param {EdgeList} edges @param {SourceListener} listener
   * @param {RecordingRange} range @param {number} position
   * @param {(position: number) => void} onResume Only a new source can continue the recording.
   */
  constructor(video, settings, edges, listener, range, position, onResume) {
    super(settings, listener, Infinity);
    this.#video = video;
    this.#settings = settings;
    this.#edges = edges;
    this.#listener = listener;
    this.#startPosition = position;
    this.#onResume = onResume;
    this.edgeAddress = edges.lastAddress;
    const { signal } = this.#lifetime;
    signal.addEventListener('abort', watchForStop(settings, edges, listener.onRestart));
    video.addEventListener('ended', listener.onRestart, { signal });
    video.addEventListener('error', () => this.#resumeAtNextEdge(), { signal });
    this.#attachMedia(range).catch(() => this.#resumeAtNextEdge());
  }

  get position() {
    return this.#video.readyState > 0 ? this.#origin + this.#video.currentTime : this.#startPosition;
  }

  /** Returns false if the element's playlist does not have `position`. @param {number} position */
  trySeek(position) {
    const { seekable } = this.#video;
    const time = position - this.#origin;
    if (seekable.length === 0 || time < seekable.start(0) || time > seekable.end(seekable.length - 1)) return false;
    this.#video.currentTime = time;
    return true;
  }

  updateMarks() {
    return [];
  }

  // A paused viewer continues at the same position.
  stopLoading() {}

  destroy() {
    this.#lifetime.abort();
    this.destroyHls();
  }

  /** @param {RecordingRange} knownRange */
  async #attachMedia(knownRange) {
    const { signal } = this.#lifetime;
    const { resourceName } = knownRange;
    // The recording has not grown while the publisher paused.
    const [range, HlsClass] = await Promise.all([
      fetchRecordingRange(this.#settings, this.edgeAddress, resourceName), MediaSourceClass && loadHlsClass()]);
    if (signal.aborted) return;
    this.#origin = (typeof range === 'string' ? knownRange : range).start;
    const startPosition = Math.max(this.#startPosition - this.#origin, 0);
    const url = makeChannelUrl(this.#settings, resourceName, this.edgeAddress).href;
    if (!HlsClass) {
      this.#video.src = url;
      this.#video.addEventListener('loadedmetadata', () => { this.#video.currentTime = startPosition; }, { signal });
      return this.#listener.onAttach();
    }
    const hls = (this.hls = new HlsClass({
      startPosition, startLevel: 0, backBufferLength: 30,
      manifestLoadPolicy: LOAD_POLICY, playlistLoadPolicy: LOAD_POLICY, fragLoadPolicy: LOAD_POLICY,
    }));
    this.followTracks(hls, HlsClass);
    const replayGate = new ReplayGate(this.#video, this.#replays);
    signal.addEventListener('abort', () => replayGate.destroy());
    this.#replays.interceptAppends(hls, HlsClass, this.#video, () => replayGate.checkPosition());
    hls.on(HlsClass.Events.ERROR, (_, { fatal, response }) => {
      if (fatal) this.#handleFatalError(response?.code);
    });
    hls.attachMedia(this.#video);
    hls.loadSource(url);
    this.#listener.onAttach();
    this.#edges.probeAddress(this.edgeAddress);
  }

  /** The live source tells the viewer the cause of a refusal. @param {number | undefined} status */
  #handleFatalError(status) {
    if (status !== 403 && status !== 404 && status !== 410) return this.#resumeAtNextEdge();
    if (status !== 404 || this.#video.buffered.length === 0) return this.#listener.onRestart();
    this.#video.addEventListener('waiting', this.#listener.onRestart, { signal: this.#lifetime.signal });
  }

  #resumeAtNextEdge() {
    if (this.#lifetime.signal.aborted) return;
    const { position } = this;
    this.#edges.recordFailure(this.edgeAddress);
    this.#listener.onProblem('reconnecting');
    this.#lifetime.signal.addEventListener('abort', this.#edges.searchAddresses(() => this.#onResume(position)));
  }
}
