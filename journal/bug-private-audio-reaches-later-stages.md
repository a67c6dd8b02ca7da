# Words that a private audio stage withheld were captioned and spoken

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** While a private stage that mutes everything fell back for 3 s, its words reached viewers as a caption, a subtitle and a voice-over, without
  a mark.
- **Cause:** The next stage got the raw payload of the fallback units. Only its results at the same positions were withheld, but a stage with state puts the
  content into later ones.
- **Fix:** `TrackBuffers::get_input` gives every later stage silence of the same sample rate and channels, in replays too. Only the work sent to processors
  changes, so leaders of different releases still build the same bundles from one log.
- **Cost:** None. If a leader of 0.3.0 hands over during such a fallback, the processor notices the other input, and the track gets a new lease.
- **Test:** `MergeState.LaterStagesGetSilenceForTheFallbackOfAPrivacyStage`, `AudioStages.SilenceForAWithheldUnitDecodesInEveryChannelLayout`, and the property
  test `PrivacyTest.NoViewerGetsAnythingThatHasBypassedAPrivateStage`.
