# The salvage of a live incarnation had two versions

- **Found by:** An independent tester, a model, who reviewed the provisional last copy.
- **Symptom:** Three mergers lost their quorum twice without a successor. A pinned cursor at 2^48 read other units at the same indexes the second time.
- **Cause:** The salvage is the end of the log, and the log of a live incarnation continues after the outage.
- **Fix:** The indexes of such a salvage encode the log's last entry (`ProvisionalSalvageId`). The edge skips to them from 2^48. A cursor into the
  salvage of an earlier outage gets `cursor_expired`.
- **Cost:** A reader must accept `BundlesSkipped`. The library of 0.3.0 reconnects until the outage ends; that release served nothing in this state.
- **Test:** `LiveLastCopyTest.SalvagesOfTwoOutagesShareNoIndex`, which failed without the fix.
