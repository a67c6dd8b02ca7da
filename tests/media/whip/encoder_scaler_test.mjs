import assert from 'node:assert/strict';
import { test } from 'node:test';

import { EncoderScaler } from '../../../web/go_live/encoder_scaler.js';

/** Returns each change as [second, scale]. `getSecond` returns the frames and the busy milliseconds of one second. */
function listChanges(durationS, getSecond) {
  const scaler = new EncoderScaler();
  const totals = { capturedCount: 0, encodedCount: 0, encodeTimeMs: 0 };
  const changes = [];
  for (let second = 0; second <= durationS; ++second) {
    const scale = scaler.updateScale(totals, 1000 * second);
    if (scale) changes.push([second, scale]);
    const [encodedCount, encodeTimeMs] = getSecond(changes.at(-1)?.[1] ?? 1, second);
    totals.capturedCount += 30;
    totals.encodedCount += encodedCount;
    totals.encodeTimeMs += encodeTimeMs;
  }
  return changes;
}

test('an overloaded encoder gets a smaller picture, and the full one after its overload', () => {
  const changes = listChanges(60, (scale, second) => (second < 6 ? [10, 1000] : [30, 400 / scale ** 2]));
  assert.deepEqual(changes, [[2, 1.5], [4, 2], [16, 1.5], [36, 1]]);
});

test('the picture stays small while the larger one would overload the encoder again', () => {
  assert.deepEqual(listChanges(60, (scale) => (scale === 1 ? [20, 1000] : [30, 660])), [[2, 1.5]]);
});

test('overlapping frames, and frames that a slow link drops, are no overload', () => {
  assert.deepEqual(listChanges(60, () => [30, 1500]), []);
  assert.deepEqual(listChanges(60, () => [5, 50]), []);
});
