// Shows captions through a text track, so that the element's menu, full screen and the system's styles apply.

const CUE_DURATION_S = 3;
const MAX_CUE_COUNT = 16;

export class CaptionTrack {
  #element = Object.assign(document.createElement('track'), { kind: 'captions', label: 'Captions' });
  /** @type {VTTCue[]} */
  #cues = [];

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    video.append(this.#element);
  }

  get isShown() {
    return this.#element.track.mode === 'showing';
  }

  set isShown(value) {
    this.#element.track.mode = value ? 'showing' : 'hidden';
  }

  /** @param {{time: number, text: string}} caption */
  addCaption({ time, text }) {
    if (!text) return;
    const previous = this.#cues.at(-1);
    if (previous) previous.endTime = Math.min(previous.endTime, time);
    // A blank caption only removes the previous one.
    if (!text.trim()) return;
    // A cue's text is WebVTT markup.
    const cue = new VTTCue(time, time + CUE_DURATION_S, text.replaceAll('&', '&amp;').replaceAll('<', '&lt;'));
    this.#element.track.addCue(cue);
    this.#cues.push(cue);
    this.removeCues(MAX_CUE_COUNT);
  }

  removeCues(keptCount = 0) {
    for (const cue of this.#cues.splice(0, this.#cues.length - keptCount)) cue.track?.removeCue(cue);
  }

  destroy() {
    this.removeCues();
    this.#element.remove();
  }
}
