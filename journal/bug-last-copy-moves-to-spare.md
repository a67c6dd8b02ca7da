# The last copy moved to a spare when the majority was declared lost

- **Found by:** a model, in a sweep of the simulator's profile `playout_delays`.
- **How it showed:** with a playout delay of 20 s, live viewers had a gap of 3.6 s before their live salvage.
- **Cause:** among equal logs, the coordinator preferred a holder that reported a quorum to the current last copy. The holders withdraw that flag one by one, so the
  slowest one became the last copy. If that was a spare, it counted the playout delay from the time of its copying.
- **Fix:** among equal logs, the current last copy comes first.
- **Cost:** none. A spare that serves because the last replica has failed still holds the salvage for too long.
- **Test:** `LiveLastCopyTest.StaysWhenTheMajorityIsLostAfterSparesHaveCopiedIt`, which failed without the fix.
