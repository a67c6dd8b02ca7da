# A new show inherited the previous one's priority

- **Found by:** A review of the code, and an independent tester; both are models.
- **Symptom:** A broadcast that started within the retention of the previous one had its priority, although the manual says 0.
- **Cause:** Admission copied the priority from the latest entry of the name, whatever its state.
- **Fix:** Only a continuation inherits it. `channel priority` fails for a broadcast that has ended, where it would have no effect.
- **Cost:** None.
- **Test:** `BroadcastConfigTest.PriorityLastsForOneBroadcast`.
