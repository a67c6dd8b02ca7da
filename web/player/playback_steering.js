// Keeps a video element at the position that a DelayController asks for, through seeks and its playback rate.

/** @import { DelayController } from './delay_controller.js' */

// Browsers stall up to this far from the end of a buffered range.
const MAX_STALL_DISTANCE_S = 0.25;
// A seek decodes from the last keyframe, while the live position moves on.
const SEEK_DURATION_S = 0.15;
const POSITION_ROUNDING_S = 0.001;
// Another rate than 1 makes the browser read this much more audio ahead, to keep the pitch.
const STRETCH_LOOKAHEAD_S = 0.05;
// After this the element may run out of media, so that it shows its spinner or ends.
const MAX_HOLD_MS = 1500;

export class PlaybackSteering {
  #video;
  #controller;
  /** While `filling`, a picture waits for the live position. @type {'loading' | 'filling' | 'playing'} */
  #phase = 'loading';
  #holdTimer = 0;

  /** @param {HTMLVideoElement} video @param {DelayController} controller */
  constructor(video, controller) {
    this.#video = video;
    this.#controller = controller;
    video.addEventListener('waiting', this.#handleStall);
  }

  /**
   * Runs on arrivals, because hidden pages get few timer events.
   * @param {number} now @param {number} mediaEnd Includes what is still being appended.
   */
  steerPlayback(now, mediaEnd) {
    const video = this.#video;
    const { buffered, currentTime } = video;
    if (buffered.length === 0) return;
    const targetPosition = this.#controller.getTargetPosition(now);
    const lastIndex = buffered.length - 1;
    const lastStart = buffered.start(lastIndex);
    const isAtHole = currentTime < lastStart && (lastIndex === 0 || video.readyState < video.HAVE_FUTURE_DATA ||
      currentTime > buffered.end(lastIndex - 1) + MAX_STALL_DISTANCE_S);
    if (this.#phase === 'loading' || isAtHole) {
      const position = Math.min(targetPosition + SEEK_DURATION_S, buffered.end(lastIndex) - POSITION_ROUNDING_S);
      video.currentTime = Math.max(position, lastStart + POSITION_ROUNDING_S);
      this.#phase = 'filling';
    }
    if (this.#phase === 'filling' && targetPosition < video.currentTime) return this.#holdPlayback();
    this.#phase = 'playing';
    const { rate, seekPosition } = this.#controller.planCorrection(now, video.currentTime);
    if (seekPosition !== undefined && seekPosition < mediaEnd && !video.seeking) video.currentTime = seekPosition;
    const playableTime = mediaEnd - video.currentTime - this.#controller.stallLevel;
    // An arrival adds about a frame, which is too little to resume or to start stretching.
    if (playableTime <= (video.playbackRate === 0 ? STRETCH_LOOKAHEAD_S : 0)) return this.#holdPlayback();
    const canStretch = playableTime > (video.playbackRate === rate ? 1.5 : 2) * STRETCH_LOOKAHEAD_S;
    const nextRate = canStretch ? rate : 1;
    if (nextRate !== video.playbackRate) video.playbackRate = nextRate;
    const holdDelay = (playableTime - (nextRate === 1 ? 0 : STRETCH_LOOKAHEAD_S / 2)) / nextRate;
    clearTimeout(this.#holdTimer);
    this.#holdTimer = setTimeout(() => this.#holdPlayback(), 1000 * holdDelay);
  }

  destroy() {
    clearTimeout(this.#holdTimer);
    this.#video.playbackRate = 1;
    this.#video.removeEventListener('waiting', this.#handleStall);
  }

  // After each stall Chromium doubles the audio that it needs to resume, from 0.4 to 3 s. A rate of 0 avoids the stall.
  #holdPlayback() {
    this.#video.playbackRate = 0;
    clearTimeout(this.#holdTimer);
    this.#holdTimer = setTimeout(() => { this.#video.playbackRate = 1; }, MAX_HOLD_MS);
  }

  #handleStall = () => {
    const { buffered, currentTime, seeking, playbackRate } = this.#video;
    if (this.#phase !== 'playing' || seeking || playbackRate !== 1 || buffered.length !== 1) return;
    this.#controller.addStall(buffered.end(0) - currentTime);
  };
}
