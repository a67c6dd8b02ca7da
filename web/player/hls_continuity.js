// Keeps HLS playback from going back in time while a channel's output stalls.

import { MIN_SEEK_DISTANCE_S } from './source.js';

/** @import { default as Hls, LevelDetails } from 'hls.js' */

// A fragment's `start` is its decode time until hls.js has loaded video. Its pictures are presented this much later.
const REORDER_DELAY_S = 0.15;
const POSITION_ROUNDING_S = 0.001;

/** The same at every edge, and for every rendition. @param {LevelDetails} playlist */
function getIncarnationPath({ url }) {
  return new URL('..', url).pathname;
}

/**
 * A blocking reload times out whenever the output stalls, and hls.js then gives up. It resumes with its buffer.
 * @param {Hls} hls @param {typeof Hls} HlsClass
 * @param {() => Promise<boolean>} canResume Asks whether the edge still answers.
 * @param {() => void} onFailure Runs for every other error after which hls.js cannot continue.
 */
export function handleFatalErrors(hls, { Events, ErrorDetails }, canResume, onFailure) {
  const timeouts = [ErrorDetails.LEVEL_LOAD_TIMEOUT, ErrorDetails.AUDIO_TRACK_LOAD_TIMEOUT, ErrorDetails.SUBTITLE_TRACK_LOAD_TIMEOUT];
  hls.on(Events.ERROR, async (_, { details, fatal, response }) => {
    if (fatal && timeouts.includes(details) && await canResume()) hls.startLoad();
    else if (fatal || [403, 410].includes(response?.code ?? 0)) onFailure();
  });
}

/** Where HLS playback last stopped. It outlives the player's sources, because a new one starts behind the playlist's end. */
export class HlsPosition {
  /** As the latest multivariant playlist has named them. @type {string[]} */
  delayedLanguages = [];

  #incarnationPath = '';
  #dateMs = 0;

  /** @param {Hls} hls @param {HTMLVideoElement} video @param {LevelDetails | undefined} playlist */
  savePosition({ playingDate }, video, playlist) {
    if (!playlist || !playingDate || video.played.length === 0) return;
    this.#incarnationPath = getIncarnationPath(playlist);
    this.#dateMs = playingDate.getTime();
  }

  /** Whether an earlier source has played the incarnation. @param {LevelDetails} playlist */
  hasPlayed(playlist) {
    return getIncarnationPath(playlist) === this.#incarnationPath;
  }

  /**
   * Starts at the saved position if hls.js would start before it.
   * @param {Hls} hls @param {HTMLVideoElement} video @param {LevelDetails} playlist The first one of `hls`.
   * @param {AbortSignal} [signal] Ends the repetition of the seek.
   */
  restorePosition(hls, video, playlist, signal) {
    const fragment = playlist.fragments.at(-1);
    if (!fragment?.programDateTime) return;
    const position = fragment.start + REORDER_DELAY_S + (this.#dateMs - fragment.programDateTime) / 1000 + MIN_SEEK_DISTANCE_S;
    const defaultPosition = (playlist.live && hls.liveSyncPosition) || 0;
    // A position far beyond the end is of another cluster's incarnation with the same number. Another incarnation continues the
    // timeline after a takeover, but not in a new broadcast.
    const maxPosition = playlist.edge + (this.hasPlayed(playlist) ? playlist.targetduration : 0);
    if (position <= defaultPosition || position >= maxPosition) return;
    // For a position beyond an ended playlist, hls.js loads the first fragment, whose picture can appear before the seek.
    const startPosition = playlist.live ? position : Math.min(position, playlist.edge - POSITION_ROUNDING_S);
    if (!playlist.live) hls.startLoad(startPosition);
    video.currentTime = startPosition;
    // The element limits a seek to its duration, which lacks the reorder delay until the last part has been appended.
    video.addEventListener('durationchange', function repeatSeek() {
      if (video.currentTime < Math.min(position, video.duration) - POSITION_ROUNDING_S) video.currentTime = position;
      if (video.duration >= position) video.removeEventListener('durationchange', repeatSeek);
    }, { signal });
  }
}
