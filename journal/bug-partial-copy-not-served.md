# A partial copy that outlived the complete ones was not served

- **Found by:** The fault audit, and the simulator.
- **Symptom:** Viewers were told that every copy was lost, although a running merger had most of the log.
- **Cause:** A last copy could only end the output cleanly, so the coordinator discarded one that would have ended it early.
- **Fix:** Such a copy serves its bundles and its salvage, and ends them with `OutputEnded::is_truncated`, for which viewers get `cursor_expired`. The
  recorded final entry never falls, so that also holds for a last copy whose disk was rolled back. The simulator accepts this error only if no disk
  has that entry.
- **Cost:** It needs 0.4.0 on all mergers, ingests and edges.
- **Test:** `LastCopyTest.PartialCopyIsServedAndEndsWithAnError`.
