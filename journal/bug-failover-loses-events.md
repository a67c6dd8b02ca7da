# A coordinator failover lost events

- **Found by:** The manual, which admitted it.
- **Symptom:** The summaries of the last 10 s and the moves of the last 6 s were missing after a failover.
- **Cause:** They were aggregated only in memory.
- **Fix:** Each transaction stores them under one key if they have changed, and the next coordinator appends them to the log. Still open: reports that
  nodes send to a coordinator that has just failed are not repeated, and nobody observes a problem that begins and ends while no coordinator is
  active.
- **Cost:** One more key per transaction while events are aggregated.
- **Test:** `EventsTest.FailoverLosesNoEventThatIsStillBeingAggregated`.
