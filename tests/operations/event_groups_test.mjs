import assert from 'node:assert/strict';
import { test } from 'node:test';

import { groupEvents } from '../../web/dashboard/event_groups.js';

let nextId = 0;

const makeEvent = (type, channelIndex, timeMs) => ({ id: ++nextId, type, channel: `show-${channelIndex}`, timeMs });
const makeWave = (type, timeMs, channelCount = 500) =>
  Array.from({ length: channelCount }, (_, index) => makeEvent(type, index, timeMs + index));
const describeRows = (events) => groupEvents(events).map((row) => `${row.length} ${row[0].type}`);

test('a repeated incident has rows of its own, in a full log', () => {
  const types = Array.from({ length: 39 }, (_, index) => (index % 2 === 0 ? 'fell_back' : 'recovered'));
  const events = types.flatMap((type, index) => makeWave(type, 5000 * index));
  assert.deepEqual(describeRows(events), types.map((type) => `500 ${type}`).reverse());
});

test('problems that channels report in either order share few rows', () => {
  const events = Array.from({ length: 500 }, (_, index) => (index % 2 === 0 ? ['fell_back', 'degraded'] : ['degraded', 'fell_back'])
    .map((type) => makeEvent(type, index, index))).flat();
  assert.deepEqual(describeRows(events), ['250 fell_back', '500 degraded', '250 fell_back']);
});

test('the newest row of each channel has its newest event', () => {
  let seed = 1;
  const drawInteger = (end) => (seed = seed * 48271 % 2147483647) % end;
  const events = Array.from({ length: 20_000 }, (_, index) =>
    makeEvent(drawInteger(10) === 0 ? `rare-${drawInteger(50)}` : ['fell_back', 'recovered'][drawInteger(2)], drawInteger(300), 20 * index));
  const shownEvents = groupEvents(events).reverse().flat();
  const sortByChannel = (list) => list.toSorted((first, second) => first.channel.localeCompare(second.channel)).map(({ id }) => id).join();
  assert.ok(sortByChannel(shownEvents) === sortByChannel(events));
});
