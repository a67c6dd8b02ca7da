// The page's controls. Its URL may have ?channel=NAME, the options of a stream name, and #token=TOKEN.

import { Broadcast } from './broadcast.js';

const STATE_TEXTS = {
  connecting: 'Connecting…',
  live: 'LIVE',
  waiting: 'Standing by: another source is live on this channel',
  reconnecting: 'Reconnecting…',
  refused: 'Not live',
  idle: 'Not live',
};

/** @template {HTMLElement} T @param {string} id @param {new () => T} type @returns {T} */
function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with id=${id}`);
  return element;
}

const preview = getElement('preview', HTMLVideoElement);
const channelInput = getElement('channel', HTMLInputElement);
const tokenInput = getElement('token', HTMLInputElement);
const startButton = getElement('start', HTMLButtonElement);
const muteButton = getElement('mute', HTMLButtonElement);
const flipButton = getElement('flip', HTMLButtonElement);
const stream = new MediaStream();
const streamOptions = new URLSearchParams(location.search);
/** @type {Broadcast | undefined} */
let broadcast;
/** @type {WakeLockSentinel | undefined} */
let wakeLock;
let facingMode = 'user';
let isMuted = false;

/** @param {{ state: keyof typeof STATE_TEXTS, detail: string }} status */
function showStatus({ state, detail }) {
  if (state === 'refused' || state === 'idle') broadcast = undefined;
  document.body.dataset.state = state;
  const stateElement = getElement('state', HTMLElement);
  // A screen reader announces each assignment.
  if (stateElement.textContent !== STATE_TEXTS[state]) stateElement.textContent = STATE_TEXTS[state];
  getElement('detail', HTMLElement).textContent = detail;
  startButton.textContent = broadcast ? 'End show' : 'Go live';
  channelInput.disabled = tokenInput.disabled = broadcast !== undefined;
  if (!broadcast) wakeLock?.release();
}

/** Opens the devices whose tracks are missing, or have ended because another app took them. */
async function openDevices() {
  if (!navigator.mediaDevices) throw new Error('Browsers allow the camera only on HTTPS or localhost.');
  for (const track of stream.getTracks()) if (track.readyState === 'ended') stream.removeTrack(track);
  const video = stream.getVideoTracks().length === 0 && { facingMode, width: 1280, height: 720, frameRate: 30 };
  const audio = stream.getAudioTracks().length === 0 && { echoCancellation: false };
  if (!video && !audio) return;
  for (const track of (await navigator.mediaDevices.getUserMedia({ video, audio })).getTracks()) {
    if (track.kind === 'audio') track.enabled = !isMuted;
    stream.addTrack(track);
    await broadcast?.replaceTrack(track);
  }
  preview.srcObject = stream;
  preview.classList.toggle('mirrored', facingMode === 'user');
  const devices = await navigator.mediaDevices.enumerateDevices();
  flipButton.hidden = devices.filter(({ kind }) => kind === 'videoinput').length < 2;
}

/** Returns whether both devices are open. */
async function tryOpenDevices() {
  try {
    await openDevices();
    getElement('device_problem', HTMLElement).textContent = '';
    return true;
  } catch (error) {
    const { name, message } = /** @type {Error} */ (error);
    getElement('device_problem', HTMLElement).textContent = name === 'NotAllowedError'
      ? 'Allow the camera and the microphone for this page, then try again.'
      : `The camera or the microphone is not available. ${message}`;
    return false;
  }
}

// A phone that locks its screen stops the camera.
async function keepScreenOn() {
  if (broadcast) wakeLock = await navigator.wakeLock?.request('screen').catch(() => undefined);
}

async function startBroadcast() {
  startButton.disabled = true;
  const hasDevices = await tryOpenDevices();
  startButton.disabled = false;
  if (!hasDevices) return;
  const url = new URL(`live/${encodeURIComponent(channelInput.value.trim())}/whip?${streamOptions}`, location.href);
  broadcast = new Broadcast(url, tokenInput.value.trim(), stream, showStatus);
  showStatus({ state: 'connecting', detail: '' });
  await keepScreenOn();
}

getElement('controls', HTMLFormElement).addEventListener('submit', (event) => {
  event.preventDefault();
  if (!broadcast) return startBroadcast();
  broadcast.stop();
  showStatus({ state: 'idle', detail: 'The show has ended.' });
});
muteButton.addEventListener('click', () => {
  isMuted = !isMuted;
  muteButton.textContent = isMuted ? 'Unmute' : 'Mute';
  muteButton.classList.toggle('active', isMuted);
  for (const track of stream.getAudioTracks()) track.enabled = !isMuted;
});
flipButton.addEventListener('click', () => {
  facingMode = facingMode === 'user' ? 'environment' : 'user';
  // Most phones cannot open two cameras at once.
  for (const track of stream.getVideoTracks()) track.stop();
  tryOpenDevices();
});
document.addEventListener('visibilitychange', () => {
  if (document.hidden || !broadcast) return;
  tryOpenDevices();
  keepScreenOn();
});
window.addEventListener('beforeunload', (event) => {
  if (broadcast) event.preventDefault();
});

channelInput.value = streamOptions.get('channel') ?? '';
tokenInput.value = new URLSearchParams(location.hash.slice(1)).get('token') ?? streamOptions.get('token') ?? '';
for (const name of [...streamOptions.keys()]) {
  if (!['pipeline', 'languages', 'video_kbps', 'playout_delay_ms'].includes(name)) streamOptions.delete(name);
}
tryOpenDevices();
