import assert from 'node:assert/strict';
import { afterEach, beforeEach, mock, test } from 'node:test';

import { HlsReplays } from '../../web/player/hls_replays.js';
import { ReplayGate } from '../../web/player/replay_gate.js';

const Events = { BUFFER_APPENDING: 'append', FRAG_PARSED: 'parsed', MEDIA_DETACHING: 'detach' };
const FRAME_TICKS = 3000;
let video, hls, gate, events;

function encodeBox(type, ...fields) {
  const body = Buffer.concat(fields.map((field) => (Buffer.isBuffer(field) ? field : Buffer.from(field.toString(16).padStart(8, '0'), 'hex'))));
  const header = Buffer.from(`size${type}`);
  header.writeUInt32BE(header.length + body.length);
  return Buffer.concat([header, body]);
}

const encodeFragment = (time, durations) => Buffer.concat([
  encodeBox('moof', encodeBox('traf', encodeBox('tfdt', 0, 90_000 * time), encodeBox('trun', 0x100, durations.length, ...durations))),
  encodeBox('mdat', 0)]);

const listSampleCounts = (data) => [...Buffer.from(data).toString('latin1').matchAll(/trun/g)]
  .map(({ index }) => Buffer.from(data).readUInt32BE(index + 8));

function loadVideo(...fragments) {
  hls.trigger(Events.BUFFER_APPENDING, { type: 'video', data: new Uint8Array(Buffer.concat(fragments)), offset: -100 });
  hls.trigger(Events.FRAG_PARSED, { frag: { type: 'main' } });
}

const pollGate = (count) => Array.from({ length: count }, () => mock.timers.tick(5));

beforeEach(() => {
  mock.timers.enable({ apis: ['setTimeout'] });
  events = [];
  video = { currentTime: 9, readyState: 4, HAVE_CURRENT_DATA: 2, playbackRate: 1, played: { length: 1 } };
  hls = { trigger: (event, { type, data }) => events.push(type === 'video' ? `video ${listSampleCounts(data)}` : type ?? event) };
  const replays = new HlsReplays();
  gate = new ReplayGate(video, replays);
  replays.interceptAppends(hls, { Events }, video, () => gate.checkPosition());
});
afterEach(() => mock.timers.reset());

// Three frames, four decode-only ones, and two frames from 10.1 s on.
const REPLAY_FRAGMENT = encodeFragment(110, [FRAME_TICKS, FRAME_TICKS, FRAME_TICKS - 4, 1, 1, 1, 1, FRAME_TICKS, FRAME_TICKS]);

test('appends decode-only frames only after the seek over them', () => {
  loadVideo(encodeFragment(109, [FRAME_TICKS, FRAME_TICKS]), REPLAY_FRAGMENT, encodeFragment(111, [FRAME_TICKS]));
  hls.trigger(Events.BUFFER_APPENDING, { type: 'audio' });
  assert.deepEqual(events.splice(0), ['video 2,3', 'audio']);
  video.currentTime = 10.09;
  pollGate(1);
  assert.deepEqual([events, video.currentTime.toFixed(3)], [['video 2,9,1', 'parsed'], '10.101']);
});

test('appends nothing of a fragment that starts with decode-only frames', () => {
  loadVideo(encodeFragment(110, [1, 1, FRAME_TICKS]));
  assert.deepEqual(events, []);
});

test('does not defer a replay that playback has passed', () => {
  video.currentTime = 11;
  loadVideo(REPLAY_FRAGMENT);
  assert.deepEqual([events, video.currentTime], [['video 9', 'parsed'], 11]);
});

test('discards its deferred appends with the media', () => {
  loadVideo(REPLAY_FRAGMENT);
  hls.trigger(Events.MEDIA_DETACHING, {});
  video.readyState = 0;
  pollGate(1);
  assert.deepEqual(events, ['video 3', 'detach']);
});

test('skips the video before a distant replay only in a long stall', () => {
  video.readyState = 1;
  loadVideo(REPLAY_FRAGMENT);
  pollGate(100);
  assert.deepEqual([events, video.currentTime], [['video 3'], 9]);
  pollGate(200);
  assert.equal(video.currentTime.toFixed(3), '10.101');
});

for (const playbackRate of [0, 1]) {
  test(`${playbackRate ? 'releases' : 'keeps'} a replay if the position is constant at playbackRate=${playbackRate}`, () => {
    Object.assign(video, { currentTime: 10.05, playbackRate });
    loadVideo(REPLAY_FRAGMENT);
    pollGate(20);
    assert.deepEqual(events, ['video 3']);
    pollGate(10);
    assert.equal(events.includes('video 9'), playbackRate > 0);
  });
}
