// Writes the bundles of one timeline into a MediaSource, as "Playing" in docs/integrating/browser-protocol.md specifies.

import { makeAudioFragment, SAMPLES_PER_PACKET } from './audio_fragment.js';
import { UnitFlag } from './messages.js';
import { IS_FIREFOX } from './source.js';
import { TrackBuffer } from './track_buffer.js';

/** @import { Bundle } from './edge_connection.js' */

// No later bundle has audio from this long before the current frame.
const MAX_AUDIO_LAG_S = 0.06;
const BACK_BUFFER_S = 10;
const SEEKABLE_MARGIN_S = 1;
// At any rate but 1, Firefox plays sound this much before its picture.
const AUDIO_DELAY_S = IS_FIREFOX ? 0.02 : 0;

export class MediaWriter {
  /** The media time at which the audio ends; NaN before the first bundle. */
  audioEnd = NaN;

  #mediaSource;
  #onError;
  #video = new TrackBuffer();
  #audio = new TrackBuffer();
  /** @type {Bundle['audioHeader'] | null} */
  #audioHeader = null;
  #keyframeTime = 0;
  #isEnded = false;

  /** @param {MediaSource} mediaSource @param {(error: unknown) => void} onError */
  constructor(mediaSource, onError) {
    this.#mediaSource = mediaSource;
    this.#onError = onError;
    mediaSource.addEventListener('sourceopen', () => this.#flushTracks(), { once: true });
  }

  /** The time of the first bundle whose video waits for `releaseReplay` because it has decode-only frames. */
  get replayTime() {
    return this.#video.barrierTime;
  }

  releaseReplay() {
    this.#video.removeBarrier();
    this.#flushTracks();
  }

  /** @param {Bundle} bundle @param {number} time Of its frame, or else its first packet. */
  writeBundle(bundle, time) {
    if (bundle.frames.length > 1) this.#video.addBarrier(time);
    for (const message of bundle.videoPrefix) {
      if (message.type === 'header') this.#video.addHeader(message);
      else this.#video.addFragment(message.payload);
    }
    for (const { payload } of bundle.frames) this.#video.addFragment(payload);
    this.#writeAudio(bundle, time);
    // A removal extends to the next keyframe, so it must end before one that playback has passed.
    if (bundle.frames[0]?.flags & UnitFlag.keyframe && time - this.#keyframeTime > BACK_BUFFER_S) {
      for (const track of [this.#video, this.#audio]) track.evictBefore(this.#keyframeTime - MAX_AUDIO_LAG_S);
      this.#keyframeTime = time;
    }
    this.#flushTracks();
  }

  endStream() {
    this.#isEnded = true;
    this.#flushTracks();
  }

  /** @param {Bundle} bundle @param {number} bundleTime */
  #writeAudio({ packets, isCompact, audioHeader: announcedHeader }, bundleTime) {
    // A new connection announces a default format until its first packet.
    if (!this.#audioHeader || packets.some(({ payload }) => payload.length > 0)) this.#audioHeader = announcedHeader;
    const audioHeader = this.#audioHeader;
    const duration = SAMPLES_PER_PACKET / audioHeader.sampleRate;
    const tolerance = 0.75 * duration;
    /** @param {number} time */
    const addSilenceUntil = (time) => {
      for (; time - this.audioEnd > tolerance; this.audioEnd += duration) {
        this.#audio.addFragment(audioHeader.silence, this.audioEnd + AUDIO_DELAY_S);
      }
    };
    if (Number.isNaN(this.audioEnd)) this.audioEnd = packets[0]?.time ?? bundleTime - MAX_AUDIO_LAG_S;
    this.#audio.addHeader(audioHeader);
    for (const { time, payload } of packets) {
      if (payload.length === 0 || this.audioEnd - time > tolerance) continue;
      addSilenceUntil(time);
      const fragment = isCompact ? makeAudioFragment(payload, Math.round(time * audioHeader.sampleRate)) : payload;
      this.#audio.addFragment(fragment, this.audioEnd - time + AUDIO_DELAY_S);
      this.audioEnd += duration;
    }
    addSilenceUntil(bundleTime - MAX_AUDIO_LAG_S);
  }

  #flushTracks() {
    const tracks = [this.#video, this.#audio];
    // No SourceBuffer can be added after the first append.
    if (this.#mediaSource.readyState !== 'open' || tracks.some(({ mimeType }) => !mimeType)) return;
    try {
      if (this.#mediaSource.sourceBuffers.length === 0) {
        for (const track of tracks) track.createSourceBuffer(this.#mediaSource, () => this.#flushTracks());
      }
      // A seek is clamped to the seekable range. That would otherwise end with the buffer, before the decode-only frames.
      const { replayTime } = this;
      if (replayTime) this.#mediaSource.setLiveSeekableRange(replayTime, Math.max(replayTime, this.audioEnd) + SEEKABLE_MARGIN_S);
      for (const track of tracks) track.startNextOperation();
      if (this.#isEnded && tracks.every(({ isIdle }) => isIdle)) this.#mediaSource.endOfStream();
    } catch (error) {
      this.#onError(error);
    }
  }
}
