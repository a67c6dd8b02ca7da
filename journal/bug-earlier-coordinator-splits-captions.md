# A failover to an earlier coordinator gave one bundle index two contents

- **Found by:** a tester, a model, who failed over to a coordinator of 0.3.0 after the mergers' upgrade.
- **Symptom:** replicas that joined later put the captions of a delayed output into other bundles than the first replicas had.
- **Cause:** the merge read `waits_for_captions` from each replica's configuration. The earlier coordinator dropped that field from the directory, which supplies the configuration of a new replica.
- **Fix:** each leader logs the waiting outputs in its `TermStartRecord`, and checkpoints carry them. The merge reads only the log.
- **Rejected:** waiting for the coordinators' releases, because the active coordinator does not know those of the others.
- **Limit:** a leader whose configuration has lost the field does not shorten the captions' deadline, so a failing caption stage can delay that broadcast's output until its ordinary deadline.
- **Tests:** `MergeState.ReplicaWhoseConfigurationLacksTheCaptionWaitReleasesTheSameBundles`, seen to fail if the merge reads the configuration, and `LeadershipTest.TermStartListsTheOutputsThatWaitForCaptions`.
  The tester's script passes.
