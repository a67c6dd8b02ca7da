import assert from 'node:assert/strict';
import { afterEach, beforeEach, mock, test } from 'node:test';

import { EdgeList } from '../../web/player/edge_list.js';
import { FramePositions } from '../../web/player/frame_positions.js';
import { FrameSource } from '../../web/player/frame_source.js';
import { encodeInteger, encodeList, encodeString, FakeWebSocket } from './fake_web_socket.mjs';

const UNKNOWN_LANGUAGE = 12;
let sockets;

globalThis.WebSocket = class extends FakeWebSocket {
  constructor(url) {
    super(url);
    sockets.push(this);
  }
};
globalThis.document = { createElement: () => ({ track: {} }) };
globalThis.fetch = async () => ({ status: 404 });

beforeEach(() => mock.timers.enable({ apis: ['setTimeout', 'setInterval'] }));
afterEach(() => mock.timers.reset());

for (const frenchDelayMs of [0, 4000]) {
  test(`returns to its language in a show that has it, with frenchDelayMs=${frenchDelayMs}`, () => {
    sockets = [];
    const settings = { channel: 'news', origin: 'http://a/', language: 'fr' };
    const video = Object.assign(new EventTarget(), { append: () => {}, textTracks: new EventTarget() });
    const listener = { onChange: () => {}, onProblem: () => {}, onRestart: mock.fn() };
    const source = new FrameSource(video, settings, new EdgeList(settings), listener, new FramePositions());
    const acceptRequest = (incarnation, delaysMs) => {
      const outputs = Object.keys(delaysMs).map((name) => [...encodeString(name), 0]);
      const socket = sockets.at(-1).acceptRequest(0, incarnation);
      socket.sendMessage(34, encodeList(Object.values(delaysMs).map((delayMs) => encodeInteger(4, delayMs))));
      socket.sendMessage(30, encodeString('original'), encodeString('en'), encodeList(outputs), encodeList([]));
    };
    sockets[0].sendError(UNKNOWN_LANGUAGE);
    acceptRequest(7, { original: 0 });
    assert.equal(source.language, 'original');
    sockets.at(-1).sendMessage(23);
    mock.timers.tick(2000);
    acceptRequest(8, { original: 0, fr: frenchDelayMs });
    // An output with another delay needs a new source.
    assert.deepEqual([sockets.at(-1).request.language, listener.onRestart.mock.callCount()], frenchDelayMs ? [undefined, 1] : ['fr', 0]);
  });
}
