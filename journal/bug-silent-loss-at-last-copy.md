# A last copy that lacked acknowledged units ended without an error

- **Found by:** The project's audit, which excused it after the loss of two disks.
- **Symptom:** A pinned viewer got `WatchEnded`, although the newest acknowledged units were on no disk.
- **Cause:** A copy cannot know what the other two replicas committed without it.
- **Fix:** The ingest knows. When it leaves a lost incarnation, it reports its last acknowledged timestamps, and the directory keeps them. A last copy that ends
  before them serves its output and salvage, and then `cursor_expired`.
- **Cost:** One more directory write per lost incarnation.
- **What remains:** [A later fix](bug-incomplete-log-ends-without-error.md) covers a failure of the ingest. [Another one](bug-end-precedes-acknowledgement-report.md) covers a viewer that reaches the end before the report. Live viewers move to the successor without an error.
- **Test:** `LastCopyTest.BestCopyThatLacksAcknowledgedUnitsEndsWithAnError`. The named test failed with the fix disabled.
