# `privacy` did not apply to the later stages of an audio chain

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** Behind a private `transcribe`, the fallback of a stage that bleeps words carried the publisher's audio.
- **Cause:** Only the code that adds video tracks passed the flag on.
- **Fix:** One last pass of `expand_request` makes every track private that derives from a private one. The flag is part of the stored configuration, so all
  leaders agree, and a live channel keeps its tracks until it ends.
- **Cost:** Behind a private stage, a later stage's fallback is withheld even where its input would have been harmless.
- **Test:** `PrivacyTest.NoViewerGetsAnythingThatHasBypassedAPrivateStage`, over 5,000 seeds of pipelines, languages and fallbacks.
