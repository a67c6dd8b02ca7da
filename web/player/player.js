// The page at an edge's root.

import { ProductCard } from './product_card.js';
import { SeekBar } from './seek_bar.js';
import { DELAYS, TracksplitPlayer } from './tracksplit_player.js';

/**
 * @import { Language, Mark, Problem } from './source.js'
 * @typedef {{language?: string, showsCaptions?: boolean, isMuted?: boolean, volume?: number}} Preferences
 */

const PLAYBACK_TEXTS = {
  connecting: 'Connecting…',
  live: 'Live',
  rewound: 'Rewound',
  replay: 'Replay',
  buffering: 'Buffering…',
  behind: 'Behind live: your connection is too slow.',
  paused: 'Paused',
  destroyed: '',
};
// These are shown over the picture.
const PROBLEM_TEXTS = {
  reconnecting: 'The connection was lost. Reconnecting…',
  full: 'Too many people are watching. Keep the page open, and the show will start by itself.',
  offline: 'No channel with this name is live. Check the name, or wait for it to start.',
  ended: 'The stream has ended.',
  stopped: 'The broadcaster has stopped this channel.',
  suspended: 'This show is interrupted because the service is overloaded. It will continue by itself.',
  unplayable: 'This channel carries no video that a browser can play.',
  unsupported: 'This browser cannot play live video.',
  'token-early': 'This link is not valid yet. Keep the page open, and the show will start by itself.',
  'token-missing': 'This channel needs a link with a token. Ask the broadcaster for one.',
  'token-expired': 'This link has expired. Ask the broadcaster for a new one.',
  'token-revoked': 'This link has been revoked. Ask the broadcaster for a new one.',
  'token-invalid': 'This link is not valid for this channel. Check that you copied all of it, or ask for a new one.',
};
const STATE_TEXTS = { ...PLAYBACK_TEXTS, ...PROBLEM_TEXTS };
const NOTICE_DURATION_MS = 10_000;
const PREFERENCES_KEY = 'tracksplit-player';

const video = getElement('video', HTMLVideoElement);
const languageSelect = getElement('language', HTMLSelectElement);
const [channelInput, tokenInput, captionsCheckbox] = ['channel', 'token', 'captions'].map((id) => getElement(id, HTMLInputElement));
const [soundButton, liveButton, fallbackLabel, statusLabel, overlayLabel, slate] = ['sound', 'live', 'fallback', 'status', 'overlay', 'slate']
  .map((id) => getElement(id, HTMLElement));
const productCard = new ProductCard(getElement('card', HTMLAnchorElement));
const parameters = new URLSearchParams(location.search);
const channel = parameters.get('channel')?.trim();
const token = parameters.get('token');
const preferences = loadPreferences();

/** @template {HTMLElement} T @param {string} id @param {new () => T} ElementClass */
function getElement(id, ElementClass) {
  const element = document.getElementById(id);
  if (element instanceof ElementClass) return element;
  throw new TypeError(`the page has no ${ElementClass.name} with id=${id}`);
}

/** Storage throws where the user or an embedding page has disabled it. @returns {Preferences} */
function loadPreferences() {
  try {
    return { ...JSON.parse(localStorage.getItem(PREFERENCES_KEY) ?? '{}') };
  } catch {
    return {};
  }
}

/** @param {Preferences} changes */
function savePreferences(changes) {
  try {
    localStorage.setItem(PREFERENCES_KEY, JSON.stringify(Object.assign(preferences, changes)));
  } catch {
    // The preferences then last until the page closes.
  }
}

/** @param {string} code */
function formatLanguageName(code) {
  try {
    return new Intl.DisplayNames('en', { type: 'language' }).of(code.replaceAll('_', '-'));
  } catch {
    return code;
  }
}

/** @param {Language} language */
function formatLanguageOption({ name, spokenLanguage }) {
  if (name !== 'original') return formatLanguageName(name) + (spokenLanguage ? '' : ' (untranslated)');
  return !spokenLanguage || spokenLanguage === 'und' ? 'Original' : `${formatLanguageName(spokenLanguage)} (original)`;
}

/** @param {Mark} mark */
function formatMark({ track, content }) {
  if (content === 'omitted') return 'Sound only: your connection is too slow for the picture.';
  return { withheld: `${track === 'video' ? 'Picture' : 'Sound'} withheld`, unprocessed: `Unprocessed ${track}` }[content];
}

/** Screen readers announce every write to a status element. @param {HTMLElement} element @param {string} text */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} channel */
function startPlayer(channel) {
  video.muted = preferences.isMuted ?? false;
  video.volume = preferences.volume ?? 1;
  const language = parameters.get('language') ?? preferences.language;
  const player = new TracksplitPlayer(video, {
    channel,
    token,
    language,
    showsCaptions: preferences.showsCaptions,
    delay: DELAYS.find((name) => name === parameters.get('delay')),
    isAdaptive: parameters.get('rendition') !== 'best',
    transport: parameters.get('transport') === 'hls' ? 'hls' : 'frames',
  });
  const seekBar = new SeekBar(getElement('seek', HTMLElement), player);
  /** @type {Language[] | null} */
  let listedLanguages = null;
  let notice = { text: '', endTime: 0 };
  let previousLanguage = preferences.language;

  function renderPage() {
    setText(statusLabel, STATE_TEXTS[player.state]);
    statusLabel.classList.toggle('problem', player.state in PROBLEM_TEXTS);
    document.body.classList.toggle('watching', player.state in PLAYBACK_TEXTS || player.state === 'reconnecting');
    const marksText = player.marks.map(formatMark).filter(Boolean).join(', ');
    setText(fallbackLabel, performance.now() < notice.endTime ? notice.text : marksText);
    setText(overlayLabel, player.overlayText);
    productCard.showData(player.metadata, player.language ?? '');
    slate.hidden = player.state in PROBLEM_TEXTS || !player.marks.some(({ track, content }) => track === 'video' && content === 'withheld');
    if (listedLanguages !== player.languages) {
      listedLanguages = player.languages;
      languageSelect.replaceChildren(...listedLanguages.map((item) => new Option(formatLanguageOption(item), item.name)));
      languageSelect.disabled = listedLanguages.length === 0;
    }
    if (languageSelect.value !== player.language) languageSelect.value = player.language ?? '';
    captionsCheckbox.checked = player.showsCaptions;
    soundButton.hidden = !video.muted || !['live', 'rewound', 'replay', 'buffering', 'behind'].includes(player.state);
    liveButton.hidden = (player.state !== 'paused' && player.position === null) || !!player.seekRange?.isReplay;
    seekBar.render();
  }

  player.addEventListener('change', () => {
    if (player.showsCaptions !== preferences.showsCaptions) savePreferences({ showsCaptions: player.showsCaptions });
    renderPage();
  });
  player.addEventListener('languagerefused', (event) => {
    const { detail: problem } = /** @type {CustomEvent<Problem>} */ (event);
    notice = { text: `The language cannot be changed. ${PROBLEM_TEXTS[problem]}`, endTime: performance.now() + NOTICE_DURATION_MS };
    savePreferences({ language: previousLanguage });
  });
  languageSelect.addEventListener('change', () => {
    previousLanguage = preferences.language;
    savePreferences({ language: languageSelect.value });
    player.language = languageSelect.value;
    parameters.delete('language');
    history.replaceState(null, '', `?${parameters}`);
  });
  captionsCheckbox.addEventListener('change', () => { player.showsCaptions = captionsCheckbox.checked; });
  soundButton.addEventListener('click', () => { video.muted = false; });
  liveButton.addEventListener('click', () => player.playLive());
  video.addEventListener('resize', () => {
    if (video.videoWidth) video.style.setProperty('--height-ratio', String(video.videoHeight / video.videoWidth));
  });
  video.addEventListener('volumechange', () => {
    // Before playback, it is the browser's autoplay policy that mutes.
    if (video.readyState > 0) savePreferences({ isMuted: video.muted, volume: video.volume });
    renderPage();
  });
  renderPage();
  return player;
}

if (token) Object.assign(tokenInput, { value: token, disabled: false });
if (channel) {
  channelInput.value = channel;
  document.title = `${channel} – Tracksplit`;
  Object.assign(window, { player: startPlayer(channel) });
} else {
  setText(statusLabel, 'Enter a channel name.');
}
