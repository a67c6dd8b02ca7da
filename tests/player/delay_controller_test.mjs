import assert from 'node:assert/strict';
import { test } from 'node:test';

import { DelayController, STALL_LEVELS_S } from '../../web/player/delay_controller.js';

const FRAME_DURATION_S = 1 / 30;

// Returns the final buffer. Frames that are due within an outage, [start, duration], arrive at its end.
function simulateStream({ delay = 'default', stallLevel, duration, outages = [], timestampStep = [0, 0] }) {
  const controller = new DelayController(delay, stallLevel);
  for (let time = 0; time < duration; time += FRAME_DURATION_S) {
    const [start, length] = outages.find(([start, length]) => start <= time && time < start + length) ?? [time, 0];
    controller.addArrival(start + length, time - (time < timestampStep[0] ? timestampStep[1] : 0));
  }
  return { buffer: duration - controller.getTargetPosition(duration), controller };
}

const steadyBuffer = simulateStream({ duration: 10 }).buffer;
const repeatedOutages = [[3, 0.6], [8, 0.6]];

for (const [name, stream] of Object.entries({
  'the backlog at the start': { duration: 3, outages: [[0, 2]] },
  'a single outage': { duration: 20, outages: [[10, 1.5]] },
  'a single failover': { duration: 100, outages: [[10, 0.3], [11, 0.4]] },
  'failovers long ago': { duration: 700, outages: [[10, 0.4], [90, 0.4]] },
  'outages long ago': { duration: 200, outages: repeatedOutages },
  'timestamps that step forward': { duration: 20, timestampStep: [10, 2] },
  'timestamps that step back': { duration: 20, timestampStep: [10, -2] },
})) {
  test(`the buffer ignores ${name}`, () => assert.ok(Math.abs(simulateStream(stream).buffer - steadyBuffer) < 0.001));
}

for (const speed of [1.5, 2, 4]) {
  test(`the buffer ignores a single outage whose backlog arrives at ${speed} times real time`, () => {
    const controller = new DelayController('default');
    for (let time = 0; time < 30; time += FRAME_DURATION_S) {
      controller.addArrival(time < 5 ? time : Math.max(time, 11 + (time - 5) / speed), time);
    }
    assert.ok(Math.abs(30 - controller.getTargetPosition(30) - steadyBuffer) < 0.001);
  });
}

test('the buffer ignores a single outage whose backlog grows for 6 s before it shrinks', () => {
  const controller = new DelayController('default');
  for (let time = 0; time < 30; time += FRAME_DURATION_S) {
    const arrivalTime = time < 11 ? 11 + 1.05 * (time - 5) : 17.3 + (time - 11) / 3;
    controller.addArrival(time < 5 ? time : Math.max(time, arrivalTime), time);
  }
  assert.ok(Math.abs(30 - controller.getTargetPosition(30) - steadyBuffer) < 0.001);
});

test('the buffer covers repeated outages at each setting', () => {
  const delays = ['smooth', 'default', 'lowest'];
  assert.deepEqual(delays.map((delay) => simulateStream({ delay, duration: 10 }).buffer.toFixed(2)), ['0.35', '0.18', '0.15']);
  for (const delay of delays) {
    const { buffer } = simulateStream({ delay, duration: 20, outages: repeatedOutages });
    assert.ok(buffer > 0.7 && buffer < 1.5, `buffer=${buffer}`);
  }
});

test('the buffer follows the time of repeated failovers, except at the lowest setting', () => {
  const getBuffer = (delay, gap) => simulateStream({ delay, duration: 400, outages: [[10.01, 0.5], [200.01, gap]] }).buffer;
  for (const gap of [0.25, 0.4]) {
    const freeze = gap + STALL_LEVELS_S.default - getBuffer('default', gap);
    assert.ok(freeze > 0.05 && freeze < 0.15, `freeze=${freeze}`);
  }
  assert.equal(getBuffer('lowest', 0.4).toFixed(2), '0.15');
});

test('the rate corrects an error in either direction, and a seek a large one', () => {
  const { controller } = simulateStream({ duration: 10 });
  const getDirection = (now, error) => Math.sign(controller.planCorrection(now, controller.getTargetPosition(now) - error).rate - 1);
  const directions = [0.01, 0.3, 0.01, -0.001, -0.3].map((error, index) => getDirection(10 + index, error));
  assert.deepEqual(directions, [0, 1, 1, 0, -1]);
  assert.equal(controller.planCorrection(20, 5).seekPosition, controller.getTargetPosition(20));
});

test('a position that advances in steps does not change the rate', () => {
  const { controller } = simulateStream({ duration: 10 });
  for (let index = 0; index < 100; ++index) {
    const now = 10 + index * FRAME_DURATION_S;
    assert.equal(controller.planCorrection(now, controller.getTargetPosition(now) + [0, 0.03, -0.03][index % 3]).rate, 1);
  }
});

test('a higher stall level raises the lowest buffer, but not the smooth one', () => {
  const stream = { duration: 10, stallLevel: STALL_LEVELS_S.firefox };
  assert.equal(simulateStream({ ...stream, delay: 'smooth' }).buffer, simulateStream({ delay: 'smooth', duration: 10 }).buffer);
  assert.ok(simulateStream({ ...stream, delay: 'lowest' }).buffer > STALL_LEVELS_S.firefox + FRAME_DURATION_S);
});
