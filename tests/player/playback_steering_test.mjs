import assert from 'node:assert/strict';
import { afterEach, beforeEach, test } from 'node:test';

import { DelayController } from '../../web/player/delay_controller.js';
import { PlaybackSteering } from '../../web/player/playback_steering.js';

let video, steering;

beforeEach(() => {
  video = Object.assign(new EventTarget(), { currentTime: 0, playbackRate: 1, buffered: { length: 1, start: () => 10, end: () => 10.2 } });
  const controller = new DelayController('default');
  controller.addArrival(0, 10.2);
  steering = new PlaybackSteering(video, controller);
});
afterEach(() => steering.destroy());

test('does not seek back if the element has started to play during the first backlog', () => {
  video.currentTime = 10.1;
  steering.steerPlayback(0, 10.2, false);
  assert.deepEqual([video.currentTime, video.playbackRate], [10.1, 0]);
});

test('reports a hold for lack of media as a stall, until media arrives', ({ mock }) => {
  mock.timers.enable({ apis: ['setTimeout'] });
  const controller = new DelayController('default');
  const stallChanges = [];
  steering.destroy();
  steering = new PlaybackSteering(video, controller, () => stallChanges.push(steering.isStalled));
  video.currentTime = 10.05;
  controller.addArrival(0, 10.5);
  steering.steerPlayback(0, 10.5, false);
  steering.steerPlayback(0.1, 10.5, false);
  mock.timers.tick(250);
  assert.deepEqual([video.playbackRate, stallChanges], [0, []]);
  mock.timers.tick(250);
  assert.deepEqual(stallChanges, [true]);
  steering.steerPlayback(0.6, 11, false);
  assert.deepEqual(stallChanges, [true, false]);
  steering.destroy();
});

for (const canPlay of [true, false]) {
  test(`detects an element that only seeks, as in WebKitGTK, with canPlay=${canPlay}`, () => {
    if (canPlay) video.dispatchEvent(new Event('canplay'));
    for (let count = 0; count < 5; ++count) video.dispatchEvent(new Event('seeked'));
    assert.equal(steering.cannotStart, !canPlay);
  });
}
