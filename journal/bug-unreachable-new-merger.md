# Live channels were handed to a merger that no ingest had ever reached

- **Found by:** an independent tester, a model, whose part was replication and storage.
- **How it showed:** after a rolling restart, six channels stalled on a new merger behind a wrong firewall rule, and three were ended for lack of a publisher.
- **Cause:** the merger counted only peers whose link had once been up.
- **Fix:** [`ReportUnreachable`](bug-refused-links-stall.md) also covers a link that never connected. A merger that is cut off refuses handovers, and the coordinator does not prefer it as a leader.
- **Cost:** see there.
- **Test:** `LastingPartitionTest.AMergerThatNoIngestHasReachedDoesNotLead`.
