# The next show hid the rest of the previous one

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** After one lost quorum and the start of the next show, a delayed viewer missed the last 14 s, and ended 63 s later without an error.
- **Cause:** The name's latest incarnation belonged to another timeline, so the edge found no successor.
- **Fix:** That of [the skipped incarnation](bug-skipped-incarnation.md).
- **Cost:** None.
- **Test:** `ViewerSessionTest.ViewerReadsEveryIncarnationOfItsTimelineAfterTheNextShowHasStarted`.
- **The simulator had shown it too:** in 0.3.0, `shortages_and_faults` seed 70191 has a viewer that never finishes. Its incarnation loses its quorum, the successor ends after 110 ms,
  and the publisher starts a new show. A reviewer, a model, applied only this fix to 0.3.0: the viewer then moves to the successor and finishes, and the seed passes.
