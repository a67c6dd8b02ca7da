# A silent source, or a long pause, kept carried units out of the live salvage

- **Found by:** An independent tester, a model, that let one follower lag and then killed the other two mergers. Live viewers skipped 13 acknowledged audio packets if the video was silent, and 7 after a pause of 11 s.
- **Cause:** The ingest carries units, but not the leader's decisions about them. Without the gap records of the silent source, the replica could not count the bundles up to the viewer's position, and
  returned an empty salvage. It also applied the limit of 10 s for a timestamp step, which the leader extends by the length of a pause.
- **Fix:** A source that is silent at the end of the replica's log counts as silent beside the carried units too. Carried units may have any forward step.
- **Still open:** A source that falls silent, or sends one slide, during the lag has the same effect. `SilenceDuringLagTest.ViewerGetsEveryUnitIfTheVideoFallsSilent` shows the first as an expected failure.
- **Tests:** `CarriedUnitsTest.UnitsAfterALongPauseAreCarried`, seen to fail without the fix, and `known_issue.silent_source_loses_carried_units`, the tester's case, which failed 4 of 4 runs without it.
  A simulated slide show passed without the fix, and was dropped; `SilenceDuringLagTest.ViewerGetsEveryUnitIfTheVideoWasSilentBefore` was seen to fail without it. Both of the tester's cases passed one rerun.
