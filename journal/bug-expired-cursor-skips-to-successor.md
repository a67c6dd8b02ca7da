# A cursor of a removed incarnation skipped committed output without an error

- **Found by:** An independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** A viewer that was away for longer than the retention, across a lost quorum, got a plain discontinuity and lacked 457 frames.
- **Cause:** [The earlier fix](bug-expired-cursor-moves-to-successor.md) left three silent moves: a request for a removed incarnation, a replay
  whose incarnation is removed meanwhile, and a successor whose first bundles have expired.
- **Fix:** All three get `cursor_expired`. A connected viewer that has every bundle of a live feed still moves on. The HLS packager and a
  viewer that has no position yet still start at the successor's latest keyframe.
- **Cost:** A cursor at the very end of a removed incarnation gets the error too, because the directory does not keep that end.
- **Test:** `ViewerSessionTest.CursorOfARemovedIncarnationIsNotMovedToTheSuccessor`, `ReplayOfARemovedIncarnationIsNotMovedToTheSuccessor` and
  `ViewerGetsAnErrorIfTheFirstBundlesOfTheSuccessorHaveExpired`. All three failed without the fix.
