import assert from 'node:assert/strict';
import { beforeEach, test } from 'node:test';

import { CueDispatcher } from '../../web/player/cue_dispatcher.js';
import { CueList, parseCueRange } from '../../web/player/cue_list.js';
import { describeProduct } from '../../web/player/product_card.js';

let dispatcher, events;

/** Has a JSON cue at each of the source times, named by it. */
function makeList(times, maxCount) {
  const list = new CueList(maxCount);
  for (const time of times) list.addCue({ id: String(time), atUs: time * 1e6, kind: 'json', bytes: new TextEncoder().encode('{}') });
  return list;
}

/** Returns the events up to a source time. */
function advanceTo(time, list) {
  dispatcher.advanceTo(time + 10, list);
  return events.splice(0);
}

beforeEach(() => {
  events = [];
  dispatcher = new CueDispatcher(({ id, isCatchUp }) => events.push(isCatchUp ? `current ${id}` : id));
});

test('a late viewer gets the current cue, and then each one once with its frame', () => {
  const list = makeList([1, 2, 5, 5, 5.01, 6]);
  assert.deepEqual([4, 4.99, 5.033, 4.9, 5.066].map((time) => advanceTo(time, list)), [['current 2'], [], ['5', '5.01'], [], []]);
});

test('another source repeats no cue, and reports those of the interruption', () => {
  advanceTo(4, makeList([3]));
  assert.deepEqual(advanceTo(7, makeList([1, 3, 5, 6, 8])), ['5', '6']);
});

test('a seek reports only the cue that is current there, and a replay the later ones again', () => {
  const list = makeList([10, 20, 21, 60]);
  assert.deepEqual([70, 19, 22, 50, 5].map((time) => advanceTo(time, list)), [['current 60'], ['current 10'], ['20', '21'], [], []]);
  assert.equal(dispatcher.currentCues.size, 0);
});

test('a full list keeps the current cue of each kind', () => {
  const list = makeList([], 3);
  list.addCue({ id: 'splice', atUs: 0, kind: 'scte35', bytes: new Uint8Array(1) });
  for (const cue of makeList([1, 2, 3, 4]).listDueCues(99)) list.addCue({ ...cue, bytes: new Uint8Array() });
  assert.deepEqual(list.listDueCues(99).map(({ id }) => id), ['splice', '3', '4']);
});

test('a date range has the same data as a message, and invalid JSON is an empty object', () => {
  const list = new CueList();
  for (const [id, kind, data] of [['a', 'json', '%7B%22a%22%3A%22%C3%A9%22%7D'], ['b', 'id3', '0x49FF'], ['c', 'json', '%FF']]) {
    list.addCue(parseCueRange({ 'X-CUE-ID': id, 'X-AT-US': '-5', 'X-KIND': kind, 'X-DATA': data }));
  }
  assert.deepEqual(list.listDueCues(10).map(({ data }) => data), [{ a: 'é' }, Uint8Array.of(0x49, 0xff), {}]);
});

test('a card has the texts of its language, and only links to the web', () => {
  const data = { title: { original: 'Kettle', es: 'Hervidor' }, price: 29, text: [], url: 'javascript:alert(1)', image: 'https://a/b.png' };
  assert.deepEqual(describeProduct(data, 'es'), { title: 'Hervidor', price: '29', text: '', url: '', image: 'https://a/b.png' });
  assert.equal(describeProduct(data, 'fr').title, 'Kettle');
  for (const empty of [null, {}, { price: 1 }]) assert.equal(describeProduct(empty, 'es'), null);
});
