// The source imports hls.js from its own directory, so the test runs a copy of the player beside an empty hls.min.js.

import assert from 'node:assert/strict';
import { EventEmitter, once } from 'node:events';
import { cpSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { fileURLToPath } from 'node:url';
import { afterEach, beforeEach, mock, test } from 'node:test';

const directory = mkdtempSync(`${tmpdir()}/player-`);
process.on('exit', () => rmSync(directory, { recursive: true }));
cpSync(fileURLToPath(new URL('../../web/player', import.meta.url)), directory, { recursive: true });
writeFileSync(`${directory}/package.json`, '{"type": "module"}');
writeFileSync(`${directory}/hls.min.js`, '');

const names = new Proxy({}, { get: (_, name) => name });
globalThis.MediaSource = class {};
globalThis.Hls = class extends EventEmitter {
  static Events = names;
  static ErrorDetails = names;
  static ErrorTypes = names;
  static DefaultConfig = { loader: class {} };
  levels = [{ uri: 'http://a/live/news/7/video/playlist.m3u8' }];

  trigger() {}
  attachMedia() {}
  loadSource() {}
  stopLoad() {}
  destroy = mock.fn();
  startLoad = mock.fn();
};
const { EdgeList } = await import(`${directory}/edge_list.js`);
const { HlsPosition } = await import(`${directory}/hls_continuity.js`);
const { HlsSource } = await import(`${directory}/hls_source.js`);

async function advanceTime(durationMs) {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
    await new Promise(setImmediate);
    mock.timers.tick(50);
  }
  await new Promise(setImmediate);
}

/** The source plays incarnation 7. The arguments are the answer to index.m3u8, and `events` are the calls of the listener. */
async function startSource(status, incarnation) {
  globalThis.fetch = async (url) => (url.pathname.endsWith('index.m3u8')
    ? { status, ok: status === 200, url: url.href, text: async () => `${incarnation}/video/playlist.m3u8\n` }
    : { status: 404 });
  const [events, attachment] = [[], new EventEmitter()];
  const settings = { channel: 'news', origin: 'http://a/' };
  const video = Object.assign(new EventTarget(), { src: 'blob:', currentTime: 15.5 });
  const source = new HlsSource(video, settings, new EdgeList(settings), {
    onAttach: () => attachment.emit('attach'), onProblem: (problem) => events.push(problem), onRestart: () => events.push('restart'),
  }, new HlsPosition());
  await once(attachment, 'attach');
  return { source, hls: source.hls, events };
}

/** The playlist ends 500 ms after the element's position. */
async function endPlaylist(status, incarnation) {
  const { hls, events } = await startSource(status, incarnation);
  for (const live of [true, false]) hls.emit('LEVEL_LOADED', '', { details: { live, edge: 16, url: hls.levels[0].uri } });
  return events;
}

beforeEach(() => mock.timers.enable({ apis: ['setTimeout', 'setInterval'] }));
afterEach(() => mock.timers.reset());

test('resumes with its buffer after a playlist of a stalled output has timed out', async () => {
  const { hls, events } = await startSource(200, 7);
  hls.emit('ERROR', '', { type: 'NETWORK_ERROR', details: 'SUBTITLE_TRACK_LOAD_TIMEOUT', fatal: true });
  await advanceTime(5000);
  assert.deepEqual([events, hls.startLoad.mock.callCount()], [[], 1]);
});

test('plays an ended playlist out, and then the next incarnation, without reporting an end', async () => {
  const events = await endPlaylist(200, 8);
  await advanceTime(450);
  assert.deepEqual(events, []);
  await advanceTime(50);
  assert.deepEqual(events, ['restart']);
});

for (const [status, expectedProblem] of [[200, 'ended'], [404, 'ended'], [503, 'reconnecting']]) {
  test(`reports ${expectedProblem} after an ended playlist without a next incarnation, with status=${status}`, async () => {
    const events = await endPlaylist(status, 7);
    await advanceTime(5000);
    assert.deepEqual([...new Set(events)], [expectedProblem]);
  });
}

for (const hasBeenLive of [true, false]) {
  test(`plays the rest of an ended show only if it has seen it live, with hasBeenLive=${hasBeenLive}`, async () => {
    const { hls, events } = await startSource(200, 7);
    for (const live of [hasBeenLive, false]) hls.emit('LEVEL_LOADED', '', { details: { live, edge: 16, url: hls.levels[0].uri } });
    await advanceTime(100);
    assert.deepEqual([events, hls.destroy.mock.callCount()], [['ended'], hasBeenLive ? 0 : 1]);
  });
}

test('is behind at 10 s, even if that is its target', async () => {
  const { source, hls } = await startSource(200, 7);
  assert.deepEqual([2, 10].map((latency) => Object.assign(hls, { latency, maxLatency: 21 }) && source.isBehind), [false, true]);
});

test('changes between parts and segments rarely on a path whose round trip varies around the limit', async (context) => {
  const { hls } = await startSource(200, 7);
  let nowMs = 0;
  context.mock.method(performance, 'now', () => nowMs);
  hls.config = { lowLatencyMode: true };
  const countChanges = (durationMs, getRoundTripMs) => {
    let changeCount = 0;
    for (const endMs = nowMs + durationMs; nowMs < endMs; nowMs += 100) {
      const { lowLatencyMode } = hls.config;
      hls.emit('FRAG_LOADED', '', { frag: { type: 'audio', stats: { loading: { start: 0, first: getRoundTripMs() } } } });
      if (hls.config.lowLatencyMode !== lowLatencyMode) ++changeCount;
    }
    return changeCount;
  };
  assert.equal(countChanges(60_000, () => (nowMs % 2000 < 1000 ? 60 : 90)), 1);
  assert.deepEqual([countChanges(2000, () => 20), hls.config.lowLatencyMode], [1, true]);
});
