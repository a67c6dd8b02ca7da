# The publisher's audio was sent to viewers as captions

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** In a language that a per-language caption stage does not support, viewers got 47 captions per second, each an AAC packet of the source.
- **Cause:** The caption track was replaced by the stage `untranslated`, which returns its input.
- **Fix:** Such a language has no caption track. Tracks are now looked up by name, so leaving one out shifts no other.
- **Cost:** None.
- **Test:** `PrivacyTest.CaptionStageHasNoTrackInALanguageThatItDoesNotSupport` and the property test beside it.
