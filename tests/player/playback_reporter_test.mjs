import assert from 'node:assert/strict';
import { afterEach, beforeEach, mock, test } from 'node:test';

import { PlaybackReporter } from '../../web/player/playback_reporter.js';

let now, reporter, reports;

/** Stays in each phase for its number of milliseconds. */
function play(...steps) {
  for (const [phase, durationMs] of steps) {
    reporter.setPhase(phase);
    now += durationMs;
  }
}

beforeEach(() => {
  mock.timers.enable({ apis: ['setTimeout'] });
  mock.method(performance, 'now', () => now);
  [now, reports] = [0, []];
  reporter = new PlaybackReporter(() => 180.4, (figures) => reports.push(figures));
});
afterEach(() => {
  mock.timers.reset();
  mock.restoreAll();
});

test('reports the start once, and each freeze and each moment of watching once', () => {
  play(['idle', 9000], ['starting', 200], ['frozen', 50], ['playing', 1000], ['frozen', 300], ['playing', 700]);
  mock.timers.tick(30_000);
  play(['starting', 500], ['playing', 2000], ['idle', 5000]);
  reporter.destroy();
  assert.deepEqual(reports, [
    { watch_ms: 2000, freeze_ms: 300, startup_ms: 250, delay_ms: 180, freeze_count: 1 },
    { watch_ms: 2500, freeze_ms: 500, freeze_count: 1 }]);
});

test('a player that has shown nothing sends nothing', () => {
  play(['starting', 60_000]);
  mock.timers.tick(60_000);
  reporter.destroy();
  assert.deepEqual(reports, []);
});
