import assert from 'node:assert/strict';
import { resolveObjectURL } from 'node:buffer';
import { EventEmitter } from 'node:events';
import { test } from 'node:test';

import { makePlaylistLoader } from '../../web/player/hls_latency.js';
import { RetryBudget } from '../../web/player/retry_policy.js';
import { SegmentPrefetcher } from '../../web/player/segment_prefetcher.js';

const Events = { FRAG_LOADING: 'loading', LEVEL_UPDATED: 'updated' };
const getUrl = (number) => `http://edge/segment-${number}.m4s`;

// `getResponse` returns undefined for a request that hangs.
function startPrefetcher(context, { duration, getResponse }) {
  const requests = [];
  context.mock.method(globalThis, 'fetch', (url, options) => new Promise((resolve, reject) => {
    options.signal.throwIfAborted();
    requests.push({ url, ...options });
    options.signal.addEventListener('abort', reject);
    const response = getResponse(url, options);
    if (response) resolve(response);
  }));
  const fragments = [];
  const hls = Object.assign(new EventEmitter(), { loadLevel: 0, levels: [{ details: { fragments } }] });
  const lifetime = new AbortController();
  context.after(() => lifetime.abort());
  const prefetcher = new SegmentPrefetcher(hls, { Events }, lifetime.signal, new RetryBudget());
  return {
    requests,
    listSegments(...numbers) {
      fragments.push(...numbers.map((sn) => ({ sn, url: getUrl(sn), duration })));
      hls.emit(Events.LEVEL_UPDATED);
    },
    async loadSegment(sn) {
      hls.emit(Events.FRAG_LOADING, '', { frag: { type: 'main', sn } });
      let content;
      await prefetcher.openRequest({ open: (_, url) => { content = resolveObjectURL(url); } }, getUrl(sn));
      return content?.text();
    },
  };
}

test('the next two segments load once, as soon as they are listed', async (context) => {
  const { requests, listSegments, loadSegment } = startPrefetcher(context, { duration: 1, getResponse: (url) => new Response(url) });
  listSegments(1, 2, 3);
  const content = loadSegment(2);
  listSegments(4, 5);
  assert.deepEqual(requests.map(({ url }) => url), [2, 3, 4].map(getUrl));
  assert.equal(await content, getUrl(2));
  assert.equal(await loadSegment(3), getUrl(3));
  assert.deepEqual(requests.filter(({ cache }) => cache === 'default').map(({ url }) => url), [2, 3, 4, 5].map(getUrl));
});

test('a hedge replaces a slow request', async (context) => {
  const { requests, listSegments, loadSegment } = startPrefetcher(context, {
    duration: 0.01, getResponse: (_, { cache }) => (cache === 'no-store' ? new Response('hedge') : undefined) });
  listSegments(1);
  assert.equal(await loadSegment(1), 'hedge');
  assert.ok(requests[0].signal.aborted);
});

test('a refused hedge leaves the first request running', async (context) => {
  let answerFirstRequest;
  const { listSegments, loadSegment } = startPrefetcher(context, {
    duration: 0.01,
    getResponse: (_, { cache }) => {
      if (cache === 'default') return new Promise((resolve) => { answerFirstRequest = resolve; });
      setImmediate(() => answerFirstRequest(new Response('first')));
      return new Response('', { status: 503 });
    },
  });
  listSegments(1);
  assert.equal(await loadSegment(1), 'first');
});

test('a refused segment is left to hls.js', async (context) => {
  const { listSegments, loadSegment } = startPrefetcher(context, { duration: 1, getResponse: () => new Response('', { status: 403 }) });
  listSegments(1);
  assert.equal(await loadSegment(1), undefined);
});

test('without parts, a playlist request names no part and has the normal timeout', () => {
  const loads = [];
  const loader = class { stats = { loading: {} }; load({ url }, { loadPolicy }) { loads.push([url, loadPolicy]); } };
  for (const isLoadingParts of [true, false]) {
    const Loader = makePlaylistLoader({ DefaultConfig: { loader, playlistLoadPolicy: { default: 'normal' } } }, () => isLoadingParts);
    new Loader().load({ url: '?_HLS_msn=7&_HLS_part=12' }, { loadPolicy: 'short' }, {});
  }
  assert.deepEqual(loads, [['?_HLS_msn=7&_HLS_part=12', 'short'], ['?_HLS_msn=7', 'normal']]);
});
