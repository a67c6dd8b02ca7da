import assert from 'node:assert/strict';
import { afterEach, beforeEach, mock, test } from 'node:test';

import { EdgeList } from '../../web/player/edge_list.js';
import { StreamClient } from '../../web/player/stream_client.js';
import { encodeInteger, encodeList, encodeString, FakeWebSocket } from './fake_web_socket.mjs';

const [UNAUTHORIZED, CAPACITY_EXHAUSTED, UNAVAILABLE, UNKNOWN_LANGUAGE, CURSOR_EXPIRED] = [8, 9, 10, 12, 16];
const KEYFRAME = 1;
let sockets, events, client, isHttpReachable;

globalThis.WebSocket = class extends FakeWebSocket {
  constructor(url) {
    super(url);
    sockets.push(this);
  }
};
globalThis.fetch = async () => (isHttpReachable ? { status: 404 } : Promise.reject(new TypeError('no route')));
performance.now = () => Date.now();

async function advanceTime(durationMs) {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
    mock.timers.tick(10);
    await new Promise(setImmediate);
  }
}

function startClient(options = {}) {
  sockets = [];
  events = [];
  isHttpReachable = false;
  const edges = new EdgeList({ channel: 'news', origin: 'http://a/', ...options });
  client = new StreamClient(new URL('ws://a/live/news/stream'), options, edges, {
    onBlocked: () => events.push('blocked'),
    onLanguageKept: (language, problem) => events.push(`kept ${language}: ${problem}`),
    onDiscontinuity: () => events.push('discontinuity'),
    onDescription: () => {},
    onBundle: ({ index }) => events.push(Number(index)),
    onLoss: ({ track, start, end }) => events.push(`${track} lost from ${start} to ${end}`),
    onProblem: (problem) => events.push(problem),
  });
}

function startWatching(options) {
  startClient(options);
  sockets[0].acceptRequest(0).sendBundles(0);
  events = [];
}

const getOpenHosts = () => sockets.filter(({ isClosed }) => !isClosed).map(({ request }) => request.host);

beforeEach(() => mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] }));
afterEach(() => mock.timers.reset());

test('resumes at its cursor on another edge', () => {
  startWatching();
  sockets[0].onclose();
  assert.deepEqual(sockets[1].request, { host: 'b', incarnation: '7', next_bundle: '1', redirect_count: '254', rendition: '0' });
  sockets[1].acceptRequest(1).sendBundles(1, 2);
  assert.deepEqual(events, [1, 2]);
});

test('adds the timestamps of its last units to its cursor', () => {
  startWatching();
  sockets[0].sendVideo(1, KEYFRAME);
  sockets[0].onclose();
  const { last_frame_us, last_packet_us } = sockets[1].request;
  assert.deepEqual([last_frame_us, last_packet_us], ['0', undefined]);
});

test('hedges during a silence, until it ends or a hedge delivers', () => {
  startWatching();
  mock.timers.tick(100);
  assert.deepEqual(getOpenHosts(), ['a', 'b']);
  sockets[0].sendBundles(1);
  assert.deepEqual(getOpenHosts(), ['a']);
  mock.timers.tick(100);
  mock.timers.tick(200 + client.handshakeMs);
  assert.deepEqual(getOpenHosts(), ['a', 'b', 'c']);
  sockets.at(-1).acceptRequest(2).sendBundles(2);
  assert.deepEqual([getOpenHosts(), events], [['c'], [1, 2]]);
});

for (const [cause, startSwitch, host] of [
  ['advice', () => sockets[0].sendMessage(3, encodeString('c')), 'c'],
  ['a new language', () => client.selectLanguage('es'), 'a'],
]) {
  test(`switches for ${cause} once the new connection has caught up, and drops duplicates`, () => {
    startWatching();
    startSwitch();
    sockets[0].sendBundles(1, 2);
    sockets[1].acceptRequest(1).sendBundles(1);
    sockets[0].sendBundles(3);
    sockets[1].sendBundles(2, 3, 4);
    assert.deepEqual([sockets[0].isClosed, getOpenHosts(), events], [true, [host], [1, 2, 3, 4]]);
  });
}

test('leaves an edge that skips a bundle or truncates a message', () => {
  startWatching();
  sockets[0].sendBundles(2);
  sockets[1].acceptRequest(2).sendBundles(2);
  mock.timers.tick(40);
  sockets[2].sendMessage(21, 0);
  assert.deepEqual([getOpenHosts(), events.filter(Number.isInteger)], [[], []]);
});

test('follows a redirect, but declines one to an edge that has failed', () => {
  startClient();
  sockets[0].sendError(UNAVAILABLE, 'b');
  sockets[1].onclose();
  sockets[2].sendError(UNAVAILABLE, 'b');
  assert.deepEqual(sockets.map(({ request }) => request.host + request.redirect_count), ['a0', 'b1', 'a0', 'a255']);
});

test('uses only the origin behind a proxy', () => {
  startWatching({ isProxied: true });
  sockets[0].sendError(UNAVAILABLE, 'b');
  assert.deepEqual(sockets.map(({ request }) => request.host + request.redirect_count), ['a255', 'a255']);
});

test('reports a new incarnation, and ignores the connections of the old one', () => {
  startWatching();
  mock.timers.tick(100);
  sockets[1].acceptRequest(1, 8).sendBundles(1);
  sockets[0].sendBundles(1, 2);
  assert.deepEqual(events, ['discontinuity', 1]);
});

test('requests again if a hedge is spliced from a position that it has passed', () => {
  startWatching();
  sockets[0].sendMessage(3, encodeString('c'));
  sockets[0].sendBundles(1, 2);
  sockets[1].acceptRequest(1, 8).sendBundles(1);
  assert.deepEqual(events, [1, 2]);
  assert.equal(sockets.at(-1).request.next_bundle, '3');
  sockets.at(-1).acceptRequest(3, 8).sendBundles(3);
  assert.deepEqual(events, [1, 2, 'discontinuity', 3]);
});

test('leaves a hedge that reaches a takeover before the cursor', () => {
  startWatching();
  sockets[0].sendMessage(3, encodeString('c'));
  sockets[0].sendBundles(1, 2, 3);
  sockets[1].acceptRequest(1).sendBundles(1);
  sockets[1].acceptRequest(2, 8);
  assert.deepEqual([sockets[1].isClosed, events], [true, [1, 2, 3]]);
});

test('keeps its timestamps across a takeover on its first connection', () => {
  startWatching();
  sockets[0].sendFrame(1, 500);
  sockets[0].acceptRequest(0, 8).onclose();
  assert.equal(sockets[1].request.last_frame_us, '500000');
});

test('reports the part of a lost range that follows its last frame', () => {
  startWatching();
  sockets[0].sendFrame(1, 500);
  sockets[0].acceptRequest(0, 8).sendMessage(43, encodeList([[0, ...encodeInteger(8, 0), ...encodeInteger(8, 2e6)]]));
  sockets[0].sendFrame(0, 2000);
  assert.deepEqual(events, [1, 'discontinuity', 'video lost from 10.5 to 12', 0]);
});

test('drops a refused language or cursor', () => {
  startClient({ language: 'xx' });
  sockets[0].sendError(UNKNOWN_LANGUAGE);
  sockets[1].acceptRequest(0).sendBundles(0);
  sockets[1].sendError(CURSOR_EXPIRED);
  assert.deepEqual(sockets[2].request, { host: 'b', redirect_count: '0', rendition: '0' });
});

test('keeps its language and its connection if the token has expired before a switch', () => {
  startWatching({ language: 'fr' });
  client.selectLanguage('es');
  sockets[1].sendError(UNAUTHORIZED, '', 'the token has expired');
  sockets[0].sendBundles(1);
  assert.deepEqual([events, getOpenHosts()], [['kept fr: token-expired', 1], ['a']]);
});

test('tells a revoked token from a wrong one, and does not retry', () => {
  for (const [text, problem] of [['the token has been revoked', 'token-revoked'], ['bad signature', 'token-invalid']]) {
    startClient();
    sockets[0].sendError(UNAUTHORIZED, '', text);
    mock.timers.tick(2000);
    assert.deepEqual([events, getOpenHosts()], [[problem], []]);
  }
});

test('starts when its token becomes valid', () => {
  startClient();
  sockets[0].sendError(UNAUTHORIZED, '', 'the token is not valid yet');
  mock.timers.tick(2000);
  sockets.at(-1).acceptRequest(0).sendBundles(0);
  assert.deepEqual(events, ['token-early', 'discontinuity', 0]);
});

for (const [link, frameMs, keyframeMs, isBehind] of [['full', 80, 500, true], ['nearly full', 30, 210, false]]) {
  test(`does not hedge on a ${link} link`, async () => {
    startClient();
    sockets[0].acceptRequest(0);
    for (let index = 0; index < 600; ++index) {
      await advanceTime(index % 60 === 0 ? keyframeMs : frameMs);
      sockets[0].sendFrame(index, 33 * index);
    }
    assert.deepEqual([sockets.length, client.lagMs > 1500], [1, isBehind]);
  });
}

for (const [cause, intervalMs, expectedCount] of [['its link is full', 900, 2], ['the edge has only paused', 0, 3]]) {
  test(`has opened ${expectedCount} connections after two silences if ${cause}`, async () => {
    startWatching();
    sockets[0].sendFrame(1, 0);
    await advanceTime(200);
    for (let index = 1; index < 7; ++index) {
      sockets[0].sendFrame(1 + index, 33 * index);
      await advanceTime(intervalMs);
    }
    await advanceTime(100);
    assert.equal(sockets.length, expectedCount);
  });
}

test('does not hedge its first handshake on a slow link', async () => {
  startClient();
  await advanceTime(400);
  assert.equal(sockets.length, 1);
});

test('takes its latency from the edge, unless that has measured a proxy', () => {
  for (const [isProxied, roundTripMs, expectedMs] of [[false, 40, 120], [false, 1, 300], [true, 40, 300]]) {
    startClient({ isProxied });
    mock.timers.tick(299);
    sockets[0].acceptRequest(0).sendRendition(2, roundTripMs);
    assert.equal(client.handshakeLatencyMs, expectedMs);
    client.close();
  }
});

test('does not take a pause of the source for a full link', async () => {
  startWatching();
  sockets[0].sendFrame(1, 0);
  for (let count = 0; count < 40; ++count) {
    await advanceTime(80);
    sockets[0].sendMessage(2);
  }
  sockets[0].sendFrame(2, 33);
  await advanceTime(100);
  assert.deepEqual([client.lagMs, getOpenHosts()], [0, ['a', 'b']]);
});

for (const isRefused of [true, false]) {
  test(`opens few WebSockets in an outage with isRefused=${isRefused}, and then returns to live at once`, async () => {
    startWatching();
    for (let count = 0; count < 600; ++count) {
      if (isRefused) for (const socket of sockets) socket.onclose?.();
      await advanceTime(100);
    }
    assert.ok(sockets.length <= 4, `socket_count=${sockets.length}`);
    assert.equal(events.at(-1), 'reconnecting');
    isHttpReachable = true;
    await advanceTime(500);
    assert.equal(sockets.at(-1).request.next_bundle, undefined);
    sockets.at(-1).acceptRequest(1800).sendBundles(1800);
    assert.deepEqual(events.slice(-2), ['discontinuity', 1800]);
  });
}

test('stays within its budget if every edge accepts it and fails at once', async () => {
  startWatching();
  for (let [index, step] = [1, 0]; step < 1000; ++step) {
    const socket = sockets.at(-1);
    if (!socket.isClosed) {
      if (sockets.length > 1) socket.acceptRequest(index).sendBundles(index++);
      socket.onclose();
    }
    await advanceTime(10);
  }
  assert.ok(sockets.length > 15 && sockets.length <= 1 + 8 + 2 * 10, `socket_count=${sockets.length}`);
});

test('keeps its handshakes at busy edges open until one ends', async () => {
  startWatching();
  sockets[0].onclose();
  await advanceTime(1500);
  assert.deepEqual(getOpenHosts(), ['b', 'c', 'a']);
  sockets[1].acceptRequest(1).sendBundles(1);
  assert.deepEqual([sockets.length, getOpenHosts(), events.at(-1)], [4, ['b'], 1]);
});

test('says that the edge is full, and returns after its retry time', async () => {
  startClient();
  sockets[0].onopen();
  sockets[0].sendError(CAPACITY_EXHAUSTED, '', '', 2000);
  await advanceTime(1990);
  assert.deepEqual([sockets.length, events], [1, ['full']]);
  await advanceTime(1020);
  assert.equal(sockets.length, 2);
});

test('does not replay an ended stream, and reports a token that expires meanwhile', () => {
  startWatching();
  sockets[0].sendMessage(23);
  mock.timers.tick(2000);
  sockets.at(-1).acceptRequest(0).sendBundles(0);
  mock.timers.tick(2000);
  sockets.at(-1).sendError(UNAUTHORIZED, '', 'the token has expired');
  assert.deepEqual([events, getOpenHosts()], [['ended', 'ended', 'token-expired'], []]);
});

test('waits for a show while one edge is dead, and reports a lost connection once all are', async () => {
  startWatching();
  sockets[0].sendMessage(23);
  const answerRequests = async (deadHosts) => {
    for (let count = 0; count < 3000; ++count) {
      await advanceTime(10);
      for (const socket of sockets.filter(({ isClosed }) => !isClosed)) {
        if (deadHosts.includes(socket.request.host)) socket.onclose();
        else socket.acceptRequest(0);
      }
    }
  };
  await answerRequests(['b']);
  assert.ok(sockets.some(({ request }) => request.host === 'b'));
  assert.deepEqual([...new Set(events)], ['ended']);
  await answerRequests(['a', 'b', 'c']);
  assert.equal(events.at(-1), 'reconnecting');
});

test('resumes in its rendition, and leaves a connection that continues another', () => {
  startWatching();
  sockets[0].sendRendition(2);
  sockets[0].sendVideo(1, KEYFRAME);
  sockets[0].sendMessage(3, encodeString('b'));
  assert.equal(sockets[1].request.rendition, '2');
  sockets[0].sendRendition(1);
  sockets[0].sendVideo(2, KEYFRAME);
  sockets[1].acceptRequest(2).sendRendition(2);
  sockets[1].sendMessage(33, encodeInteger(8, 2), encodeInteger(12, 0));
  sockets[1].sendVideo(3, 0);
  assert.deepEqual([events, client.rendition, sockets[1].isClosed], [[1, 2], 1, true]);
});

test('follows a skip only from its own position', () => {
  startWatching();
  sockets[0].sendMessage(26, encodeInteger(8, 1), encodeInteger(8, 50));
  sockets[0].sendBundles(50);
  assert.deepEqual(events, ['discontinuity', 50]);
  sockets[0].sendMessage(26, encodeInteger(8, 60), encodeInteger(8, 70));
  assert.deepEqual([sockets[0].isClosed, sockets[1].request.next_bundle], [true, '51']);
});

test('resumes without video if it loses its edge between a skip and the keyframe', () => {
  startWatching();
  sockets[0].sendMessage(26, encodeInteger(8, 1), encodeInteger(8, 50));
  sockets[0].onclose();
  assert.deepEqual([sockets[1].request.next_bundle, sockets[1].request.rendition], ['50', '255']);
});

// The newest connection delivers one bundle every 50 ms.
async function playLowestRendition(durationMs, onTick = () => {}) {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
    const socket = sockets.at(-1);
    if (socket.nextIndex === undefined) socket.acceptRequest(socket.nextIndex = Number(socket.request.next_bundle ?? 0)).sendRendition(2);
    socket.sendFrame(socket.nextIndex, 50 * socket.nextIndex++);
    onTick(elapsedMs);
    await advanceTime(50);
  }
}

test('changes its language on a slow link with one connection at a time, and few of them', async () => {
  startClient();
  await playLowestRendition(13_000, (elapsedMs) => {
    if (elapsedMs % 1000 === 0 && elapsedMs >= 3000 && elapsedMs <= 10_000) client.selectLanguage(`language-${elapsedMs / 1000}`);
    assert.equal(getOpenHosts().length, 1);
  });
  assert.ok(sockets.length <= 6, `socket_count=${sockets.length}`);
  assert.equal(sockets.at(-1).request.language, 'language-10');
  assert.deepEqual(events, ['discontinuity', ...Array(260).keys()]);
});

test('keeps its connection on a slow link if the token has expired before a switch', async () => {
  startClient({ language: 'fr', token: 'expired' });
  await playLowestRendition(2100);
  isHttpReachable = true;
  client.selectLanguage('es');
  await playLowestRendition(50);
  sockets[1].sendError(UNAUTHORIZED, '', 'the token has expired');
  assert.deepEqual([events.at(-1), sockets[0].isClosed], ['kept fr: token-expired', false]);
});
