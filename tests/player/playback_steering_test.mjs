import assert from 'node:assert/strict';
import { afterEach, beforeEach, test } from 'node:test';

import { DelayController } from '../../web/player/delay_controller.js';
import { FramePositions } from '../../web/player/frame_positions.js';
import { PlaybackSteering } from '../../web/player/playback_steering.js';
import { ReplayGate } from '../../web/player/replay_gate.js';

let video, steering;

beforeEach(() => {
  video = Object.assign(new EventTarget(), { currentTime: 0, playbackRate: 1, buffered: { length: 1, start: () => 10, end: () => 10.2 } });
  const controller = new DelayController('smooth');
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
  const controller = new DelayController('smooth');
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

test('does not seek by less than the error of the reported position', () => {
  video.currentTime = 10;
  video.buffered.start = () => 9;
  steering.steerPlayback(0.03, 10.2, false);
  assert.equal(video.currentTime, 10);
});

test('a new timeline of an output shows nothing before the position at which the previous one stopped', () => {
  const positions = new FramePositions();
  positions.savePosition('7 0', { played: { length: 1 }, currentTime: 10.22 });
  positions.savePosition('7 0', { played: { length: 0 }, currentTime: 0 });
  const minPosition = positions.getMinPosition('7 0', 9);
  assert.deepEqual([positions.getMinPosition('8 0', 9), positions.getMinPosition('7 0', -100)], [0, 0]);
  const controller = new DelayController('smooth');
  controller.addArrival(0, 10.2);
  steering.destroy();
  steering = new PlaybackSteering(video, controller, undefined, minPosition);
  const replays = { replayTime: 10.1, releaseReplay: () => delete replays.replayTime };
  const gate = new ReplayGate(video, replays, minPosition);
  gate.checkPosition();
  gate.destroy();
  steering.steerPlayback(0, 10.2, false);
  assert.deepEqual([video.currentTime, replays.replayTime], [0, undefined]);
  video.buffered.end = () => 10.4;
  steering.steerPlayback(0.2, 10.4, false);
  assert.equal(video.currentTime.toFixed(2), '10.30');
});
