# Repairs went to a merger that the others could not reach

- **Found by:** an independent tester, a model, that ran the whole cluster under load and faults.
- **How it showed:** eight channels still had two replicas 45 s after a crash, beside two healthy spares.
- **Cause:** the cut-off merger was the lightest of the free zone, and a learner that never caught up was never replaced.
- **Fix:** repairs and rebalancing use [the reported links](bug-cut-off-merger-blocks-continuation.md), and a learner that the leader cannot reach is replaced.
- **Cost:** if the broken link was unknown, the repair takes about 0.7 s longer.
- **Test:** `LastingPartitionTest.ARepairLeavesOutTheMergerThatIsCutOff`.
