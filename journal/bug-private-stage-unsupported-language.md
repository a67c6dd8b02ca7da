# A private stage output its input in the languages that it does not support

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** With `privacy = true` and `supported_languages = ["es"]`, viewers of `fr` got every source packet byte for byte.
- **Cause:** Such a track was replaced by the stage `untranslated`, which has no privacy. That stage and the default output `original` also bypassed a private
  `transcribe`.
- **Fix:** The channel has no output in such a language, and a request for one that the pipeline does not list is refused. An output with withheld audio was
  rejected as a design: mergers and processors of 0.3.0 would have passed its payloads on during an upgrade.
- **Cost:** Viewers of that language must choose another. A stage that is private by inheritance passes on only the `original_output`.
- **Test:** `PrivacyTest.PrivateStageHasNoOutputInALanguageThatItDoesNotSupport`,
  `PrivacyTest.DefaultOriginalOutputAndOtherLanguagesNeedAPrivateStageBeforeTheRecognizer` and the property test beside them.
