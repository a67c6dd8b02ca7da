# Viewers stayed at an edge that reached only an outdated replica

- **Found by:** the simulator, in `double_failures` seeds 1102, 810056 and 810273.
- **Symptom:** The leader, a follower, the ingest and one edge were cut off together, and kept the channel running. Viewers of the other edge got nothing until the
  partition ended.
- **Cause:** That edge read the third replica as a provisional last copy, and assumed that no edge could have more. So it accepted hedges beyond the end of the copy, and
  advised no switch.
- **Fix:** While most mergers of such a live channel are unreachable, the edge advises a viewer at the end of the copy to switch, and accepts no hedge there.
- **Cost:** If the quorum is really lost, viewers hedge in vain until there is a successor.
- **Test:** `FleetStallTest.ViewersLeaveAnEdgeThatReachesOnlyAProvisionalLastCopy`. It failed without the fix.

**Viewers that do not hedge.** An independent tester, a model, showed on real processes that they still got nothing for the whole partition, 10 to 15 s. The edge now redirects them once the copy has been idle for 2 s,
if the directory lists some edge as down. One that returns with a cursor stays for 2 s before the next redirect, so a really lost quorum beside a failed edge costs each of them a reconnect every 2 s.
In the tester's case, which also cuts off the active coordinator, the gap fell to 3.9 s. `known_issue.last_copy_holds_plain_viewers` fails at the old gaps, and is an expected failure above 3 s.
