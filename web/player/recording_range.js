// The part of a channel's latest recording that a viewer can seek in. Its times count from the recording's start.

import { makeChannelUrl } from './source.js';

/** @import { Settings } from './source.js' */

const REQUEST_TIMEOUT_MS = 5000;

export class RecordingRange {
  #duration;
  #window;
  #fetchTime = performance.now();

  /** @param {boolean} isReplay @param {number} duration @param {number} window @param {string} resourceName */
  constructor(isReplay, duration, window, resourceName) {
    /** The broadcast has ended. */
    this.isReplay = isReplay;
    this.#duration = duration;
    this.#window = window;
    /** Of its playlist, which stays that of this broadcast. */
    this.resourceName = resourceName;
  }

  get end() {
    return this.#duration + (this.isReplay ? 0 : (performance.now() - this.#fetchTime) / 1000);
  }

  get start() {
    return Math.max(this.end - this.#window, 0);
  }
}

/**
 * @param {Settings} settings @param {string} address @param {string} [resourceName]
 * @returns {Promise<RecordingRange | 'pending' | 'absent'>} 'pending' if a later request may find one.
 */
export async function fetchRecordingRange(settings, address, resourceName = 'dvr.m3u8') {
  const response = await fetch(makeChannelUrl(settings, resourceName, address), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .catch(() => null);
  const text = (await response?.text().catch(() => '')) ?? '';
  const [, kind, duration, window] = /DATA-ID="tracksplit\.(dvr|replay)",VALUE="(\S+) (\S+)"/.exec(text) ?? [];
  if (!kind) return !response || response.status >= 500 || text.includes(' yet') ? 'pending' : 'absent';
  const directory = /recordings\/\d+\//.exec(text)?.[0];
  return new RecordingRange(kind === 'replay', Number(duration), Number(window), directory ? `${directory}index.m3u8` : resourceName);
}
