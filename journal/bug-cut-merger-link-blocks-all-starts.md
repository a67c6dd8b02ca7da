# One cut link between mergers kept new channels from starting

- **Found by:** an independent tester, a model, that ran the whole cluster under load and faults.
- **How it showed:** three of four channels did not start in 15 s. A merger without links to the video pool made every start fail with a false `capacity_exhausted`.
- **Cause:** as for [the successor](bug-cut-off-merger-blocks-continuation.md): placement was deterministic, and knew nothing of the links.
- **Fix:** placement uses the reported links. A start whose members turn out to lack a link is withdrawn early, and the members of one that timed out are chosen last for 5 s.
- **Cost:** until a single broken link works again, both of its mergers get new replicas last.
- **Test:** `LastingPartitionTest.ChannelsStartWhileAMergerReachesNoOther` and `ChannelsStartWhileAMergerReachesNoVideoProcessor`.
