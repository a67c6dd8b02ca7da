import assert from 'node:assert/strict';
import { EventEmitter } from 'node:events';
import { test } from 'node:test';

import { handleFatalErrors, HlsPosition } from '../../web/player/hls_continuity.js';

const HlsClass = {
  Events: { ERROR: 'hlsError' },
  ErrorDetails: { LEVEL_LOAD_TIMEOUT: 'level', AUDIO_TRACK_LOAD_TIMEOUT: 'audio', SUBTITLE_TRACK_LOAD_TIMEOUT: 'subtitle' },
};

for (const [error, isEdgeReachable, expectedActions] of [
  ...Object.values(HlsClass.ErrorDetails).map((details) => [{ details, fatal: true }, true, ['resume']]),
  [{ details: 'subtitle', fatal: true }, false, ['failure']],
  [{ details: 'subtitle', fatal: false }, true, []],
  [{ details: 'other', fatal: true }, true, ['failure']],
  [{ details: 'other', fatal: false, response: { code: 410 } }, true, ['failure']],
]) {
  test(`handles ${JSON.stringify(error)} with isEdgeReachable=${isEdgeReachable}`, async () => {
    const actions = [];
    const hls = Object.assign(new EventEmitter(), { startLoad: () => actions.push('resume') });
    handleFatalErrors(hls, HlsClass, async () => isEdgeReachable, () => actions.push('failure'));
    hls.emit(HlsClass.Events.ERROR, '', error);
    await new Promise(setImmediate);
    assert.deepEqual(actions, expectedActions);
  });
}

// It ends at 16 s on the element's timeline, which is a media time of 116 s.
function makePlaylist(url, live = true) {
  return { url, live, edge: 16, targetduration: 4, fragments: [{ start: 14, programDateTime: 114_000 }] };
}

const OTHER_EDGE_URL = 'http://b/live/news/7/video-2/playlist.m3u8?session=2';

for (const [name, savedTime, playlist, expectedPosition] of [
  ['continues a stalled output where it stopped', 115.5, makePlaylist(OTHER_EDGE_URL), 15.73],
  ['continues an ended output where it stopped', 110, makePlaylist(OTHER_EDGE_URL, false), 10.23],
  ['loads the last fragment of an output that it has played to the end', 115.9, makePlaylist(OTHER_EDGE_URL, false), 15.999],
  ['starts live if the output has advanced', 110, makePlaylist(OTHER_EDGE_URL), 0],
  ['continues where it stopped after a takeover', 115.5, makePlaylist(OTHER_EDGE_URL.replace('/7/', '/8/')), 15.73],
  ['starts live in another incarnation that ends before its position', 116.5, makePlaylist(OTHER_EDGE_URL.replace('/7/', '/8/')), 0],
  ['starts live in another cluster', 5000, makePlaylist(OTHER_EDGE_URL), 0],
]) {
  test(`a new source ${name}`, () => {
    const position = new HlsPosition();
    const previousPlaylist = makePlaylist('http://a/live/news/7/video/playlist.m3u8?session=1');
    position.savePosition({ playingDate: new Date(1000 * savedTime) }, { played: { length: 1 } }, previousPlaylist);
    // A source that has shown nothing does not move the position.
    position.savePosition({ playingDate: new Date(100_000) }, { played: { length: 0 } }, previousPlaylist);
    const video = Object.assign(new EventTarget(), { currentTime: 0 });
    const loadPositions = [];
    position.restorePosition({ liveSyncPosition: 15, startLoad: (time) => loadPositions.push(time) }, video, playlist);
    assert.equal(video.currentTime.toFixed(3), expectedPosition.toFixed(3));
    assert.deepEqual(loadPositions, playlist.live ? [] : [video.currentTime]);
  });
}

test('a new source repeats its seek until the duration includes the position', () => {
  const [position, playlist, video] = [new HlsPosition(), makePlaylist(OTHER_EDGE_URL), new EventTarget()];
  position.savePosition({ playingDate: new Date(115_950) }, { played: { length: 1 } }, playlist);
  position.restorePosition({ liveSyncPosition: 15 }, video, playlist);
  const changeDuration = (currentTime, duration) => {
    Object.assign(video, { currentTime, duration }).dispatchEvent(new Event('durationchange'));
    return video.currentTime.toFixed(2);
  };
  assert.deepEqual([changeDuration(16, 16), changeDuration(16, 17), changeDuration(10, 18)], ['16.00', '16.18', '10.00']);
});
