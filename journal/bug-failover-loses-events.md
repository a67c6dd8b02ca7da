# A coordinator failover lost events

- **Found by:** The manual, which admitted it.
- **Symptom:** The summaries of the last 10 s and the moves of the last 6 s were missing after a failover.
- **Cause:** They were aggregated only in memory.
- **Fix:** Each transaction stores them under one key if they have changed, and the next coordinator appends them to the log.
- **Second fix:** Reports that nodes had sent to the failing coordinator were lost too. Nodes now number their reports of moves and refusals, and repeat those of the last 10 s after
  a registration. The transaction that stores a report's events also stores its number, so it counts once.
  The coordinator answers a refusal of its own only once its event is stored; otherwise the ingest asks the next one.
- **What remains:** Nobody observes a problem that begins and ends while no coordinator is active.
- **Cost:** Two more keys per transaction while events are aggregated. A refusal waits up to 200 ms for the next transaction. A failover from an earlier release can count the moves and refusals of 10 s twice.
- **Test:** `EventsTest.FailoverLosesNoEventThatIsStillBeingAggregated`; `ReportToACoordinatorThatHasJustFailedIsRepeated`, which showed the bug before the second fix;
  `RefusalOfACoordinatorThatFailsAtOnceHasAnEvent`, seen to fail without its fix; and
  `StoredReportCountsOnceAfterAFailoverAndThatOfARestartedNodeCounts`.
