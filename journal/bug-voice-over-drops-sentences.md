# Overloaded speech stages dropped words without a mark

- **Found by:** A review of the project's own documents and code by a model.
- **How it showed:** The voice-over dropped a sentence when 10 s of speech were waiting, `translate` and the example `http_dub` when eight texts were, and
  `transcribe` skipped audio when it was 5 s behind.
- **Cause:** Each bounded its lag by discarding input.
- **Fix:** A sentence that is not spoken keeps its turn and its subtitle, and one packet is marked `untranslated`. The translators keep every text. The
  recognizer cannot keep audio that it is too slow for, so it writes the sentence `[...]` there.
- **Cost:** None.
- **Test:** `AudioModelTest.SentenceThatIsNotSpokenKeepsItsTextAndIsMarked` and `Transcribe.KeepsAnsweringWhileTheRecognizerIsStalledAndThenSkipsAhead`.
