# A zone's failure shifted a running publisher's timestamps

- **Found by:** an independent tester, a model, that read the fix for a takeover that an outdated replica hides.
- **Symptom:** if the active coordinator failed with two mergers, the successor's timestamps started two months later. 0.3.0 continued the timeline.
- **Cause:** the new coordinator has no report of the old leader, so it could not rule out a takeover, and nothing else confirmed the session.
- **Fix:** an ingest that loses a log's majority while a session publishes tells the successor's leader so (`InterruptedSession`). The leader keeps the session's offset if a
  remaining replica also reaches within 1 s of the last acknowledged unit. Neither suffices alone: the replica may be outdated, and the ingest cut off.
  The leader decides before it logs the offset, so no late confirmation can contradict it.
- **Cost:** one message per successor. Timestamps still jump if the ingest or the third replica fails too, or if no coordinator is active for 10 s.
  A takeover stays unknown if it happens beyond a partition that cuts off the ingest and the replica together, as it does while a coordinator runs.
- **Test:** `TimelineHandoverTest.SessionKeepsItsOffsetIfTheCoordinatorFailsWithTheMajority`, seen to fail without the fix, and `IngestAloneDoesNotRuleOutATakeover`.
