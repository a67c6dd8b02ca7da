# No leader handed over while most of a pool was unreachable

- **Found by:** an independent tester, a model, who reviewed [an earlier fix](bug-unreachable-new-merger-takes-live-channels.md).
- **Symptom:** With two of three video processors behind a firewall, a merger's drain took 20 s and ended without a handover. A leader that then lost its edges too would
  have kept its channels.
- **Cause:** A merger that lacked most nodes of any role refused every handover, even from a leader that lacked the same.
- **Fix:** A follower reports the roles of which it lacks most or all nodes. A leader hands over to one that lacks nothing that the leader has, and leaves for its own
  lack only to one that has more.
- **Cost:** One more field in a cut-off follower's replies.
- **Test:** `LastingPartitionTest.ALeaderDrainsWhileEveryMergerLacksMostProcessors` and `ALeaderWithoutEdgesHandsOverWhileEveryMergerLacksMostProcessors`. Both failed
  without the fix.
