// Keeps a video element at the position that a DelayController asks for, through seeks and its playback rate.

import { IS_FIREFOX, MIN_SEEK_DISTANCE_S } from './source.js';

/** @import { DelayController } from './delay_controller.js' */

// Browsers stall up to this far from the end of a buffered range.
const MAX_STALL_DISTANCE_S = 0.25;
// A seek decodes from the last keyframe, while the live position moves on.
const SEEK_DURATION_S = 0.15;
const POSITION_ROUNDING_S = 0.001;
// More than a frame, so that playback lasts until the next arrival.
const MIN_RESUME_TIME_S = 0.05;
// Firefox drops 20 ms of sound, and so loses sync, each time that its rate returns to exactly 1.
const NORMAL_RATE = IS_FIREFOX ? 1.0001 : 1;
// After this the element may run out of media, so that it shows its spinner or ends.
const MAX_HOLD_MS = 1500;
// A shorter hold would only make the player's state flicker.
const MIN_STALL_MS = 250;
// WebKitGTK shows the picture at each seek, but never starts to play.
const MAX_START_SEEK_COUNT = 4;

export class PlaybackSteering {
  /** Whether playback has been held for `MIN_STALL_MS` for lack of media. */
  isStalled = false;

  #video;
  #controller;
  #onStallChange;
  #minPosition;
  /** While `filling`, a picture waits for the live position. @type {'loading' | 'filling' | 'playing'} */
  #phase = 'loading';
  #holdTimer = 0;
  #stallTimer = 0;
  /** The seeks that have ended without playback; NaN once it has started. */
  #startSeekCount = 0;
  #listening = new AbortController();

  /**
   * @param {HTMLVideoElement} video @param {DelayController} controller @param {() => void} [onStallChange]
   * @param {number} minPosition Playback starts no earlier.
   */
  constructor(video, controller, onStallChange, minPosition = 0) {
    this.#minPosition = minPosition;
    this.#onStallChange = onStallChange;
    this.#video = video;
    this.#controller = controller;
    // Keeping the pitch at another rate moves sounds by up to 50 ms against the picture.
    video.preservesPitch = false;
    const { signal } = this.#listening;
    video.addEventListener('waiting', this.#handleStall, { signal });
    video.addEventListener('seeked', () => ++this.#startSeekCount, { signal });
    video.addEventListener('canplay', () => { this.#startSeekCount = NaN; }, { signal });
  }

  get cannotStart() {
    return this.#startSeekCount > MAX_START_SEEK_COUNT;
  }

  /**
   * Runs on arrivals, because hidden pages get few timer events.
   * @param {number} now @param {number} mediaEnd Includes what is still being appended.
   * @param {boolean} isBacklog The first seek waits for its end, unless a slow link interrupts it.
   */
  steerPlayback(now, mediaEnd, isBacklog) {
    const video = this.#video;
    const { buffered, currentTime } = video;
    if (buffered.length === 0 || (isBacklog && this.#phase === 'loading')) return;
    const targetPosition = this.#controller.getTargetPosition(now);
    const lastIndex = buffered.length - 1;
    if (buffered.end(lastIndex) <= this.#minPosition) return;
    const lastStart = buffered.start(lastIndex);
    const isAtHole = currentTime < lastStart && (lastIndex === 0 || video.readyState < video.HAVE_FUTURE_DATA ||
      currentTime > buffered.end(lastIndex - 1) + MAX_STALL_DISTANCE_S);
    if (this.#phase === 'loading' || isAtHole) {
      const position = Math.min(targetPosition + SEEK_DURATION_S, buffered.end(lastIndex) - POSITION_ROUNDING_S);
      const startPosition = Math.max(position, lastStart + POSITION_ROUNDING_S, this.#minPosition);
      // On a slow link, the element may have played past that during the first backlog.
      if (currentTime < lastStart || startPosition > currentTime + MIN_SEEK_DISTANCE_S) video.currentTime = startPosition;
      this.#phase = 'filling';
    }
    if (this.#phase === 'filling' && targetPosition < video.currentTime) return this.#holdPlayback();
    this.#phase = 'playing';
    const { rate, seekPosition } = this.#controller.planCorrection(now, video.currentTime);
    if (seekPosition !== undefined && seekPosition < mediaEnd && !video.seeking) video.currentTime = seekPosition;
    const playableTime = mediaEnd - video.currentTime - this.#controller.stallLevel;
    if (playableTime <= (video.playbackRate === 0 ? MIN_RESUME_TIME_S : 0)) return this.#holdPlayback();
    if (video.playbackRate !== rate * NORMAL_RATE) video.playbackRate = rate * NORMAL_RATE;
    clearTimeout(this.#holdTimer);
    this.#holdTimer = setTimeout(() => this.#holdPlayback(), 1000 * playableTime / rate);
    clearTimeout(this.#stallTimer);
    this.#stallTimer = 0;
    this.#setStalled(false);
  }

  destroy() {
    clearTimeout(this.#holdTimer);
    clearTimeout(this.#stallTimer);
    Object.assign(this.#video, { playbackRate: 1, preservesPitch: true });
    this.#listening.abort();
  }

  // After each stall Chromium doubles the audio that it needs to resume, from 0.4 to 3 s. A rate of 0 avoids the stall.
  #holdPlayback() {
    this.#video.playbackRate = 0;
    clearTimeout(this.#holdTimer);
    this.#holdTimer = setTimeout(() => { this.#video.playbackRate = NORMAL_RATE; }, MAX_HOLD_MS);
    if (this.#phase === 'playing') this.#stallTimer ||= setTimeout(() => this.#setStalled(true), MIN_STALL_MS);
  }

  /** @param {boolean} isStalled */
  #setStalled(isStalled) {
    if (isStalled === this.isStalled) return;
    this.isStalled = isStalled;
    this.#onStallChange?.();
  }

  #handleStall = () => {
    const { buffered, currentTime, seeking } = this.#video;
    if (this.#phase !== 'playing' || seeking || buffered.length !== 1) return;
    this.#controller.addStall(buffered.end(0) - currentTime);
  };
}
