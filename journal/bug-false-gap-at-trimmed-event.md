# `has_gap` was true although no event was missed

- **Found by:** An independent tester, a model.
- **Symptom:** A cursor at the last deleted event got the very next event with `has_gap`. The log also held fewer than 20,000 events.
- **Cause:** The log did not keep the id of the last deleted event, and deleted 32 events at the 20,001st.
- **Fix:** Each key stores the id before its first event, and the log has one more key.
- **Cost:** None.
- **Test:** `EventLogTest.CursorAtTheLastDeletedEventHasNoGap`.
