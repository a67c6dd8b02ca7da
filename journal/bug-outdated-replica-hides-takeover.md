# An outdated replica hid a takeover, and timestamps went back

- **Found by:** It was a known limit of [the earlier fix](bug-replaced-session-goes-back.md).
- **Symptom:** The coordinator and one replica were down during a takeover, and only that replica survived. The replaced encoder continued, and a viewer's video went from 8.55 s to 4.00 s.
- **Cause:** The report of one replica counted as proof that there was no takeover, although the other two can commit one.
- **Fix:** If the active coordinator has not heard from the leader in the last 2 s, every session starts at the timeline's floor. Accepting the reports of two replicas was tried and removed:
  they could come after the leader had started at the floor, and the next successor then inherited the offset from before (seed 6 of `shortages_and_faults`).
- **Cost:** In that case the first unit waits 150 ms and timestamps jump by two months.
  That happened at none of 58 lost quorums in 30 simulated runs of `double_failures`.
- **Test:** `TimelineHandoverTest.OutdatedReplicaDoesNotRuleOutATakeover`, seen to fail without the fix.
