# A publisher could shorten its playout delay by pausing and then sending fast

- **Found by:** An independent tester, a model, as a lead. A unit test confirmed it.
- **Symptom:** After a pause as long as the delay, the first units of a burst were due on arrival.
- **Cause:** The cluster cannot tell this from a stall of the uplink, and it hid stalls of any length.
- **Fix:** A unit counts as at most half the delay earlier than its arrival, or 2 s for delays below 4 s.
- **Cost:** Viewers notice the part of a stall or an outage that exceeds that time.
- **Test:** `PlayoutArrivalTest.BurstAfterAPauseIsHeldForHalfTheDelay`, seen to fail without the fix.
