// What the player and its two sources, FrameSource and HlsSource, have in common.

/**
 * @typedef {'reconnecting' | 'full' | 'offline' | 'ended' | 'stopped' | 'suspended' | 'unplayable' | 'unsupported' |
 *   `token-${'early' | 'missing' | 'expired' | 'revoked' | 'invalid'}`} Problem
 * @typedef {{name: string, spokenLanguage?: string}} Language
 * @typedef {{track: string, content: string}} Mark
 *
 * @typedef {object} Settings A source updates `showsCaptions` when the viewer uses the element's own menu.
 * @property {string} channel
 * @property {string | URL} origin
 * @property {boolean} showsCaptions
 * @property {string | null} [token]
 * @property {string} [language]
 * @property {'smooth' | 'default' | 'lowest'} [delay]
 * @property {'frames' | 'hls'} [transport]
 * @property {boolean} [isProxied]
 * @property {boolean} [isAdaptive]
 * @property {boolean} [sendsReports]
 *
 * @typedef {object} SourceListener
 * @property {() => void} onAttach The element has new media, which needs `play()`.
 * @property {(problem: Problem | null) => void} onProblem
 * @property {() => void} onChange
 * @property {(problem: Problem) => void} onLanguageRefused The stream continues in its language.
 * @property {(range: import('./messages.js').LostRange) => void} onLoss
 * @property {() => void} onRestart Only a new source can continue.
 *
 * @typedef {object} Source
 * @property {Language[]} languages
 * @property {string | undefined} language
 * @property {string | undefined} edgeAddress
 * @property {number | undefined} rendition
 * @property {number | undefined} delayMs From the edge's live position to the element's.
 * @property {boolean} isBehind Whether the network has left playback far behind the live position.
 * @property {boolean} isStalled Whether the source holds the picture for lack of media, which the element does not report.
 * @property {() => Mark[]} updateMarks Returns the marks at the element's position.
 * @property {import('./overlay_texts.js').OverlayTexts} overlayTexts
 * @property {import('./cue_list.js').CueList} cues
 * @property {() => void} applySettings
 * @property {() => void} stopLoading Keeps the picture.
 * @property {() => void} destroy
 */

export const RETRY_DELAY_MS = 1000;
/** The next media is of another broadcast. @type {(Problem | null)[]} */
export const BROADCAST_END_PROBLEMS = ['offline', 'ended', 'stopped'];
export const IS_FIREFOX = /Gecko\//.test(globalThis.navigator?.userAgent);
// Firefox reports its position up to 40 ms late, so a shorter seek during playback can return to an earlier frame.
export const MIN_SEEK_DISTANCE_S = 0.08;

/** iPhones have only the managed one. @type {typeof MediaSource | undefined} */
export const MediaSourceClass = globalThis.MediaSource ?? Reflect.get(globalThis, 'ManagedMediaSource');

/** @param {Settings} settings @param {string} resourceName @param {string} address */
export function makeChannelUrl({ channel, origin, token }, resourceName, address) {
  const url = new URL(`live/${encodeURIComponent(channel)}/${resourceName}`, origin);
  url.host = address;
  if (token) url.searchParams.set('token', token);
  return url;
}

/** @param {string} refusalText @returns {Problem} */
export function getTokenProblem(refusalText) {
  if (refusalText.includes('not valid yet')) return 'token-early';
  const causes = /** @type {const} */ (['missing', 'expired', 'revoked']);
  return `token-${causes.find((cause) => refusalText.includes(cause)) ?? 'invalid'}`;
}
