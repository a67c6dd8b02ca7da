# A publisher could shorten its playout delay by pausing and then sending fast

- **Found by:** An independent tester, a model, as a lead. A unit test confirmed it.
- **Symptom:** After a pause as long as the delay, the first units of a burst were due on arrival.
- **Cause:** The cluster cannot tell this from a stall of the uplink, and it hid stalls of any length.
- **Fix:** If a grant or `channel create` has set the delay, it counts from a unit's arrival at the ingest, which tells the leader how long the unit has waited. Failovers therefore stay hidden.
  Followers count from their own arrival. A publisher that chose the delay could have chosen none, so its units still count as up to half the delay earlier than their arrival, or 2 s for delays below 4 s.
- **Cost:** Under an operator's delay, viewers notice a stall of the uplink or a change of ingest, as they do without a delay. After a leader change, a new subscription shows any stall that is still within the delay.
- **What remains:** A merger that did not see a burst arrive needed [another fix](bug-restarted-merger-shortens-burst-delay.md). Jitter of up to 100 ms is ignored.
- **Test:** `EnforcedDelayTest`, whose two burst cases were seen to fail without the fix, and `PlayoutArrivalTest.BurstAfterAPauseIsHeldForHalfTheDelay`.
