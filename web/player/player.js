'use strict';

const RETRY_DELAY_MS = 1000;
const FALLBACK_TEXTS = { withheld: 'Picture withheld', unprocessed: 'Unprocessed' };

const [video, channelInput, tokenInput, languageSelect, captionsCheckbox, fallbackLabel, statusLabel] = [
  'video', 'channel', 'token', 'language', 'captions', 'fallback', 'status',
].map((id) => document.getElementById(id));
const parameters = new URLSearchParams(location.search);
const channel = parameters.get('channel')?.trim();
const token = parameters.get('token');

let hls = null;
let hasEnded = false;
let retryTimer = null;
let selectedLanguage = parameters.get('language');
// The latest playlists of the video and of the selected language, for their fallback marks.
let playlists = {};

function startPlayback() {
  hls?.destroy();
  playlists = {};
  hasEnded = false;
  hls = new Hls({
    backBufferLength: 30,
    // After a stall, playback catches up slowly, or jumps if it is far behind.
    liveSyncDuration: 1,
    liveSyncOnStallIncrease: 0.1,
    liveMaxLatencyDuration: 3,
    maxLiveSyncPlaybackRate: 1.1,
  });
  hls.on(Hls.Events.AUDIO_TRACKS_UPDATED, (_, { audioTracks }) => listLanguages(audioTracks));
  // hls.js applies its own default after this event.
  hls.on(Hls.Events.SUBTITLE_TRACKS_UPDATED, () => setTimeout(applyCaptionChoice));
  hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => {
    playlists.video = details;
    if (!details.live && !hasEnded) waitForNextIncarnation();
  });
  hls.on(Hls.Events.AUDIO_TRACK_LOADED, (_, { details }) => { playlists.audio = details; });
  hls.on(Hls.Events.ERROR, (_, error) => { if (error.fatal) retryPlayback(describeError(error)); });
  hls.attachMedia(video);
  hls.loadSource(getPlaylistUrl());
}

function getPlaylistUrl() {
  const query = token ? `?token=${encodeURIComponent(token)}` : '';
  return `live/${encodeURIComponent(channel)}/index.m3u8${query}`;
}

function retryPlayback(reason) {
  statusLabel.textContent = reason;
  clearTimeout(retryTimer);
  retryTimer = setTimeout(startPlayback, getRetryDelayMs());
}

function describeError(error) {
  const texts = {
    403: 'This channel needs a valid token.',
    404: 'The channel is not live. Waiting…',
    415: 'The channel does not carry playable H.264 and AAC.',
  };
  return texts[error.response?.code] ?? `Reconnecting (${error.details})…`;
}

// A channel that continues does so as a new incarnation, under other URLs. The wait starts when the playlist
// ends, because the video element never ends if the last part is a gap.
async function waitForNextIncarnation() {
  const endedPlayer = hls;
  hasEnded = true;
  statusLabel.textContent = 'The stream has ended.';
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, getRetryDelayMs()));
    const response = await fetch(getPlaylistUrl()).catch(() => null);
    const uri = response?.ok && (await response.text()).trim().split('\n').pop();
    if (hls !== endedPlayer) return;
    if (uri && new URL(uri, response.url).href !== hls.levels[0].uri) return startPlayback();
  }
}

function getRetryDelayMs() {
  return RETRY_DELAY_MS * (1 + Math.random());
}

function showPlaybackState(text) {
  if (!hasEnded) statusLabel.textContent = text;
}

function listLanguages(tracks) {
  languageSelect.replaceChildren(...tracks.map((track) => new Option(track.name, track.name.split(' ')[0])));
  languageSelect.disabled = false;
  if ([...languageSelect.options].some((option) => option.value === selectedLanguage)) {
    languageSelect.value = selectedLanguage;
    hls.audioTrack = languageSelect.selectedIndex;
  }
}

function applyCaptionChoice() {
  if (hls) hls.subtitleTrack = captionsCheckbox.checked ? 0 : -1;
}

function showFallback() {
  const now = hls?.playingDate;
  const texts = Object.entries(playlists).flatMap(([kind, playlist]) => {
    const range = Object.values(playlist.dateRanges).find((item) => item.startDate <= now && now <= item.endDate);
    if (!range) return [];
    const content = range.attr['X-CONTENT'];
    return content === 'withheld' ? FALLBACK_TEXTS.withheld : `${FALLBACK_TEXTS.unprocessed} ${kind}`;
  });
  fallbackLabel.textContent = texts.join(', ');
}

languageSelect.addEventListener('change', () => {
  selectedLanguage = languageSelect.value;
  hls.audioTrack = languageSelect.selectedIndex;
});
captionsCheckbox.addEventListener('change', applyCaptionChoice);
video.addEventListener('playing', () => showPlaybackState('Live'));
video.addEventListener('waiting', () => showPlaybackState('Buffering…'));
video.addEventListener('timeupdate', showFallback);

if (token) Object.assign(tokenInput, { value: token, disabled: false });
if (channel) {
  channelInput.value = channel;
  document.title = `${channel} – Tracksplit`;
  statusLabel.textContent = 'Connecting…';
  if (Hls.isSupported()) startPlayback();
  else video.src = getPlaylistUrl();
}
