# A restore undid a confirmed `channel end`

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** A coordinator from a backup confirmed the end before the mergers had started. Afterwards the channel was live again. `channel priority` was lost in the
  same way.
- **Cause:** Only stops, revocations and allows were recorded for a later restore.
- **Fix:** Both commands are recorded too, and the restore repeats them for the name.
- **Cost:** None.
- **Test:** `RestoreTest.EndAndPriorityOfAnOutdatedStoreSurviveTheRestore`. It failed without the fix.
