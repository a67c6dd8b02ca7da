# The next show hid the rest of the previous one

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** After one lost quorum and the start of the next show, a delayed viewer missed the last 14 s, and ended 63 s later without an error.
- **Cause:** The name's latest incarnation belonged to another timeline, so the edge found no successor.
- **Fix:** That of [the skipped incarnation](bug-skipped-incarnation.md).
- **Cost:** None.
- **Test:** `ViewerSessionTest.ViewerReadsEveryIncarnationOfItsTimelineAfterTheNextShowHasStarted`.
