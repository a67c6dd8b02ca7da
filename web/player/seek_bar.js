// The page's slider for a broadcast that can be rewound, and for a replay.

import { loadHlsClass } from './hls_playback.js';

/** @import { TracksplitPlayer } from './tracksplit_player.js' */

/** @param {number} seconds */
function formatTime(seconds) {
  const [hours, ...rest] = [seconds / 3600, seconds / 60 % 60, seconds % 60].map(Math.floor);
  return [...hours > 0 ? [hours] : [], ...rest.map((value) => String(value).padStart(2, '0'))].join(':');
}

export class SeekBar {
  #container;
  #slider;
  #label;
  #player;
  #isDragged = false;

  /** @param {HTMLElement} container Has an input and a span. @param {TracksplitPlayer} player */
  constructor(container, player) {
    this.#container = container;
    this.#slider = /** @type {HTMLInputElement} */ (container.querySelector('input'));
    this.#label = /** @type {HTMLElement} */ (container.querySelector('span'));
    this.#player = player;
    this.#slider.addEventListener('input', () => {
      this.#isDragged = true;
      loadHlsClass().catch(() => {});
      this.render();
    });
    this.#slider.addEventListener('change', () => {
      this.#isDragged = false;
      player.seekTo(this.#slider.valueAsNumber);
    });
    // A drag that ends where it began fires no change.
    this.#slider.addEventListener('pointerup', () => setTimeout(() => { this.#isDragged = false; }));
  }

  render() {
    const range = this.#player.seekRange;
    this.#container.hidden = !range;
    if (!range) return;
    if (!this.#isDragged) {
      Object.assign(this.#slider, { min: Math.ceil(range.start), max: Math.ceil(range.end) });
      this.#slider.valueAsNumber = this.#player.position ?? Math.ceil(range.end);
    }
    this.#label.textContent = this.#slider.ariaValueText = `${formatTime(this.#slider.valueAsNumber)} / ${formatTime(Math.ceil(range.end))}`;
  }
}
