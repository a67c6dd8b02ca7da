// Where frame-by-frame playback of each output last stopped. It outlives the player's sources, because a new timeline
// starts at a keyframe, behind the live position.

import { MIN_SEEK_DISTANCE_S } from './source.js';

// A position further ahead is of another cluster's incarnation with the same number.
const MAX_LEAD_S = 30;

export class FramePositions {
  /** By output key. @type {Map<string, number>} */
  #positions = new Map();

  /** @param {string} outputKey @param {HTMLVideoElement} video */
  savePosition(outputKey, video) {
    if (video.played.length > 0) this.#positions.set(outputKey, video.currentTime + MIN_SEEK_DISTANCE_S);
  }

  /** Returns the first position that has not been shown. @param {string} outputKey @param {number} time Of a new timeline's first bundle. */
  getMinPosition(outputKey, time) {
    const position = this.#positions.get(outputKey) ?? 0;
    return position < time + MAX_LEAD_S ? position : 0;
  }
}
