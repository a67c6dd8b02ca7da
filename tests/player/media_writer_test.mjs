import assert from 'node:assert/strict';
import { test } from 'node:test';

import { MediaWriter } from '../../web/player/media_writer.js';

test('makes the frame after a replay seekable before the earlier frames are buffered', () => {
  let seekableRange;
  const mediaSource = Object.assign(new EventTarget(), {
    readyState: 'open',
    sourceBuffers: [],
    addSourceBuffer: () => ({ updating: true }),
    setLiveSeekableRange: (start, end) => { seekableRange = { start, end }; },
  });
  const writer = new MediaWriter(mediaSource, assert.ifError);
  const [header, frame] = [{ type: 'header', codec: 'codec', header: [1] }, { payload: [1] }];
  writer.writeBundle({
    videoPrefix: [{ ...header, isVideo: true }], audioHeader: { ...header, sampleRate: 48_000 }, packets: [], frames: [frame, frame],
  }, 20);
  assert.equal(writer.replayTime, 20);
  assert.ok(seekableRange?.start <= 20 && seekableRange.end > 20.001, JSON.stringify(seekableRange));
});
