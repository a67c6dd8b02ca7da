// Reports each cue once, when its frame is shown. It outlives the player's sources, so a failover repeats none.

/** @import { Cue, CueList } from './cue_list.js' */

// A larger step is a seek or a new start, after which only the current cues matter.
const MAX_FORWARD_STEP_S = 10;
const MAX_BACKWARD_STEP_S = 1;
// The element's time runs ahead of its picture, so it reports a cue only if no frame has.
const CLOCK_LAG_S = 0.15;
const MAX_REPORTED_COUNT = 4096;

export class CueDispatcher {
  /** The latest reported cue of each kind. @type {Map<string, Cue>} */
  currentCues = new Map();

  #onCue;
  #time = NaN;
  /** @type {Set<string>} */
  #reportedIds = new Set();

  /** @param {(cue: Cue & {isCatchUp: boolean}) => void} onCue */
  constructor(onCue) {
    this.#onCue = onCue;
  }

  /** @param {HTMLVideoElement} video @param {() => CueList | undefined} getCues @param {AbortSignal} signal */
  followVideo(video, getCues, signal) {
    /** @param {number} position */
    const update = (position) => {
      const cues = getCues();
      if (cues) this.advanceTo(position + cues.timeOffset, cues);
    };
    /** @type {VideoFrameRequestCallback} */
    const handleFrame = (_, { mediaTime }) => {
      if (signal.aborted) return;
      video.requestVideoFrameCallback(handleFrame);
      update(mediaTime);
    };
    video.requestVideoFrameCallback?.(handleFrame);
    // A hidden page and a still picture have no frames.
    const lag = 'requestVideoFrameCallback' in video ? CLOCK_LAG_S : 0;
    video.addEventListener('timeupdate', () => {
      if (video.readyState >= video.HAVE_FUTURE_DATA && !video.seeking) update(video.currentTime - lag);
    }, { signal });
  }

  /** The next cues are of another broadcast. */
  reset() {
    this.currentCues.clear();
    this.#time = NaN;
  }

  /** @param {number} time A media time. @param {CueList} cues */
  advanceTo(time, cues) {
    if (Number.isNaN(time)) return;
    const step = time - this.#time;
    const isContinuous = -MAX_BACKWARD_STEP_S <= step && step <= MAX_FORWARD_STEP_S;
    this.#time = isContinuous ? Math.max(time, this.#time) : time;
    const dueCues = cues.listDueCues(this.#time);
    if (isContinuous) this.#reportNewCues(dueCues);
    else this.#catchUp(dueCues);
  }

  /** @param {Cue[]} dueCues */
  #reportNewCues(dueCues) {
    for (const cue of dueCues) {
      if (this.#reportedIds.has(cue.id)) continue;
      this.#reportedIds.add(cue.id);
      if (this.#reportedIds.size > MAX_REPORTED_COUNT) this.#reportedIds = new Set(dueCues.map(({ id }) => id).slice(0, dueCues.indexOf(cue) + 1));
      // Another source may list cues from before the viewer's start.
      if (cue.atUs < (this.currentCues.get(cue.kind)?.atUs ?? -Infinity)) continue;
      this.currentCues.set(cue.kind, cue);
      this.#onCue({ ...cue, isCatchUp: false });
    }
  }

  /** @param {Cue[]} dueCues */
  #catchUp(dueCues) {
    const previousCues = this.currentCues;
    this.#reportedIds = new Set(dueCues.map(({ id }) => id));
    this.currentCues = new Map(dueCues.map((cue) => [cue.kind, cue]));
    for (const cue of this.currentCues.values()) {
      const previous = previousCues.get(cue.kind);
      if (cue.id !== previous?.id || cue.atUs !== previous.atUs) this.#onCue({ ...cue, isCatchUp: true });
    }
  }
}
