# In a delayed language, subtitles arrived after their speech

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** All captions of a dubbed sentence came in the first bundle after it, up to 6 s late, and the player showed almost none.
- **Cause:** The voice-over is decided a sentence at a time. Its bundles were built in that step, before the subtitle stage had got its input.
- **Fix:** An output whose audio is decided in bursts waits for its caption track, if its output or playout delay covers the declared latency. The captions fall
  back 300 ms before that delay ends. This changes the bundles, so it is a flag of the stored configuration, which the coordinator sets only when every merger
  has peer protocol 4.
- **Cost:** Broadcasts that started beside an earlier merger keep late subtitles until they end.
- **Test:** `MergeState.OutputThatWaitsForCaptionsHasEachInTheBundleOfItsAudio`,
  `FallbackSchedule.AwaitedCaptionsFallBackAfterTheirAudioAndWithinTheOutputDelay` and
  `NodeCompatibilityTest.DelayedOutputWaitsForCaptionsThatFitItsDelayOnceEveryMergerDoes`.
