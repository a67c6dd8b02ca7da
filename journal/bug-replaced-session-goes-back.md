# A replaced session moved time backwards after a lost quorum

- **Found by** an independent tester, a model, whose part was replication and storage.
- **How it showed.** Encoder B took over from A while no coordinator ran, and two mergers failed. A continued, and a viewer's video went from 8.57 s to 4.00 s.
- **Cause.** Only the leader reported a takeover, so the directory still named A's session, and the successor let A keep its offset.
- **Fix.** Each replica reports the end of its log (`ReportTimelineEnd`) as soon as it sees a successor, and the successor refuses the replaced sessions. If no replica
  reports, and the coordinator had not heard from the old leader for 2 s, every session starts at the timeline's floor. A takeover that only unreachable mergers
  hold, while a stale replica does report, stays unknown; only a jump at every lost quorum would exclude that.
- **Cost.** One control message and one directory write per successor. Without a report, the first unit waits 150 ms, and timestamps jump by two months.
- **Test.** `TimelineHandoverTest.RemainingReplicaReportsATakeover` and `SessionStartsAtTheFloorIfNothingRulesOutATakeover`.
