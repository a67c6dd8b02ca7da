// Without Media Source Extensions, as here, the player gives the HLS playlist to the element.

import assert from 'node:assert/strict';
import { afterEach, beforeEach, mock, test } from 'node:test';

import { TracksplitPlayer } from '../../web/player/tracksplit_player.js';

const PLAYLIST_URL = 'http://a/live/news/index.m3u8';
let video, refusalText;

globalThis.fetch = async (url) => {
  const status = !refusalText ? 200 : url.href === PLAYLIST_URL && refusalText.includes('stopped') ? 410 : 403;
  return { status, ok: status === 200, text: async () => refusalText };
};

async function advanceTime(durationMs) {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 1000) {
    mock.timers.tick(1000);
    await new Promise(setImmediate);
  }
}

const startPlayer = () => new TracksplitPlayer(video, { channel: 'news', origin: 'http://a/' });

beforeEach(() => {
  mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  refusalText = '';
  video = Object.assign(new EventTarget(), {
    canPlayType: () => 'maybe', play: async () => {}, load: () => {}, removeAttribute: (name) => delete video[name],
  });
});
afterEach(() => mock.timers.reset());

test('a second destroy leaves the media of the next player alone', () => {
  const firstPlayer = startPlayer();
  firstPlayer.destroy();
  assert.equal(video.src, undefined);
  const secondPlayer = startPlayer();
  firstPlayer.destroy();
  assert.equal(video.src, PLAYLIST_URL);
  secondPlayer.destroy();
});

for (const [text, expectedState] of [
  ['an operator has stopped this channel', 'stopped'],
  // The edge checks the token first, so these refusals hide a stop.
  ['the token has expired', 'token-expired'],
  ['the token has been revoked', 'token-revoked'],
  ['a proxy forbids the request', 'paused'],
]) {
  const expectedSource = expectedState === 'paused' ? PLAYLIST_URL : undefined;
  test(`a paused player ${expectedSource ? 'keeps' : 'discards'} its picture if ${text}`, async () => {
    const player = startPlayer();
    video.paused = true;
    video.dispatchEvent(new Event('pause'));
    await advanceTime(10_000);
    assert.deepEqual([player.state, video.src], ['paused', PLAYLIST_URL]);
    refusalText = text;
    await advanceTime(3000);
    // The element fails to load the playlist of a stopped channel.
    video.dispatchEvent(new Event('error'));
    await advanceTime(1000);
    assert.deepEqual([player.state, video.src], [expectedState, expectedSource]);
    player.destroy();
  });
}
