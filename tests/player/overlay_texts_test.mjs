import assert from 'node:assert/strict';
import { test } from 'node:test';

import { OverlayTexts } from '../../web/player/overlay_texts.js';

function addKeyframe(texts, time, message) {
  texts.addKeyframe({ time, payload: new TextEncoder().encode(`moof\n${message}\nslice`) });
}

test('a text applies from its keyframe until the next one, or until it expires', () => {
  const texts = new OverlayTexts();
  addKeyframe(texts, 10, 'tracksplit.texts{"original":"Today","es":"¡Hoy!","it":""}');
  addKeyframe(texts, 12, 'tracksplit.texts{"es":"Agotado"}');
  const cases = [[9.9, 'es', ''], [10, 'es', '¡Hoy!'], [11, 'fr', 'Today'], [11, 'it', ''], [11, 'constructor', 'Today'],
    [12, 'es', 'Agotado'], [12, 'fr', ''], [16.1, 'es', '']];
  for (const [time, language, expected] of cases) assert.equal(texts.getText(time, language), expected);
});

test('a malformed message changes nothing, and an earlier one discards the later ones', () => {
  const texts = new OverlayTexts();
  addKeyframe(texts, 10, 'tracksplit.texts{"es":"a"}');
  addKeyframe(texts, 11, 'tracksplit.texts{"es":');
  assert.equal(texts.getText(11, 'es'), 'a');
  addKeyframe(texts, 9, 'tracksplit.texts{"es":5}');
  assert.equal(texts.getText(11, 'es'), '');
});
