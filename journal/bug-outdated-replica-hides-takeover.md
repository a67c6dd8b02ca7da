# An outdated replica hid a takeover, and timestamps went back

- **Found by:** It was a known limit of [the earlier fix](bug-replaced-session-goes-back.md).
- **Symptom:** The coordinator and one replica were down during a takeover, and only that replica survived. The replaced encoder continued, and a viewer's video went from 8.55 s to 4.00 s.
- **Cause:** The report of one replica counted as proof that there was no takeover, although the other two can commit one.
- **Fix:** That takes the reports of all members but one. Otherwise the session starts at the timeline's floor.
- **Cost:** If no coordinator heard from the leader in the last 2 s and only one merger runs, the first unit waits 150 ms and timestamps jump by two months.
  That happened at none of 58 lost quorums in 30 simulated runs of `double_failures`.
- **Test:** `TimelineHandoverTest.OutdatedReplicaDoesNotRuleOutATakeover`, seen to fail without the fix.
