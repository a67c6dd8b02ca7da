// What the sources that use hls.js share: languages, captions, cues and overlay texts.

import { CueList, parseCueRange } from './cue_list.js';
import { OVERLAY_TEXTS_UUID, OverlayTexts } from './overlay_texts.js';

/**
 * @import { default as Hls } from 'hls.js'
 * @import { Language, Settings, SourceListener } from './source.js'
 */

/** @returns {Promise<typeof Hls>} */
export async function loadHlsClass() {
  await import(new URL('hls.min.js', import.meta.url).href);
  return Reflect.get(globalThis, 'Hls');
}

/** @param {{name: string}} track */
function getOutputName(track) {
  return track.name.split(' ')[0];
}

export class HlsPlayback {
  /** @type {Language[]} */
  languages = [];
  /** @type {Hls | null} */
  hls = null;
  overlayTexts = new OverlayTexts();

  #settings;
  #listener;

  /** @param {Settings} settings @param {SourceListener} listener @param {number} [maxCueCount] */
  constructor(settings, listener, maxCueCount) {
    this.#settings = settings;
    this.#listener = listener;
    this.cues = Object.assign(new CueList(maxCueCount), { timeOffset: NaN });
  }

  get language() {
    return this.languages[this.hls?.audioTrack ?? -1]?.name;
  }

  get rendition() {
    return this.hls && this.hls.currentLevel >= 0 ? this.hls.levels.length - 1 - this.hls.currentLevel : undefined;
  }

  // The element itself reports that it waits.
  get isStalled() {
    return false;
  }

  applySettings() {
    if (!this.hls) return;
    const index = this.languages.findIndex(({ name }) => name === this.#settings.language);
    if (index >= 0 && index !== this.hls.audioTrack) this.hls.audioTrack = index;
    this.hls.subtitleTrack = this.#settings.showsCaptions ? this.#findCaptionIndex(this.hls) : -1;
    this.#listener.onChange();
  }

  /** @protected @param {Language[]} languages */
  setLanguages(languages) {
    this.languages = languages;
    this.applySettings();
  }

  /** @protected @param {Hls} hls @param {typeof Hls} HlsClass */
  followTracks(hls, { Events }) {
    hls.on(Events.AUDIO_TRACKS_UPDATED, (_, { audioTracks }) => {
      this.setLanguages(audioTracks.map((track) => ({ name: getOutputName(track), spokenLanguage: track.lang })));
    });
    // hls.js applies its own default after this event. Later switches come from the video element's menu.
    hls.on(Events.SUBTITLE_TRACKS_UPDATED, () => setTimeout(() => {
      this.applySettings();
      this.hls?.on(Events.SUBTITLE_TRACK_SWITCH, (_, { id }) => {
        if (this.hls && (id >= 0 || this.#findCaptionIndex(hls) >= 0)) this.#settings.showsCaptions = id >= 0;
        this.#listener.onChange();
      });
    }));
    hls.on(Events.AUDIO_TRACK_SWITCHING, () => this.#listener.onChange());
    hls.on(Events.LEVEL_LOADED, (_, { details }) => {
      for (const range of Object.values(details.dateRanges ?? {})) {
        if (range?.class === 'tracksplit.cue' && !this.cues.hasCue(range.attr['X-CUE-ID'])) this.cues.addCue(parseCueRange(range.attr));
      }
    });
    hls.on(Events.INIT_PTS_FOUND, (_, { id, initPTS, timescale }) => {
      if (id === 'main') this.cues.timeOffset = initPTS / timescale;
    });
    hls.on(Events.FRAG_PARSING_USERDATA, (_, { samples }) => {
      for (const { uuid, pts, userDataBytes } of samples) {
        if (uuid === OVERLAY_TEXTS_UUID && userDataBytes) this.overlayTexts.addMessage(pts, userDataBytes);
      }
    });
  }

  /** @protected */
  destroyHls() {
    const { hls } = this;
    this.hls = null;
    // Chromium keeps drawing a cue that is removed after its media.
    if (hls) hls.subtitleTrack = -1;
    hls?.destroy();
  }

  /** @param {Hls} hls */
  #findCaptionIndex(hls) {
    const names = hls.subtitleTracks.map(getOutputName);
    return names.indexOf(names.find((name) => name === this.language) ?? 'Captions');
  }
}
