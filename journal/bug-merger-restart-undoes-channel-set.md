# A merger's restart undid a confirmed `channel set`

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** Without coordinators, a restarted leader replaced the stage by one with the channel's first parameters.
- **Cause:** Its log holds only the first configuration. It fetched the directory from one merger, which has current configurations only for its own replicas, and it
  replaced any lease whose version differed.
- **Fix:** It merges its stored view with the copies of all mergers that share a channel with it, and spares a lease whose version it does not know yet. A restarted
  ingest fetches each channel's configuration too.
- **Cost:** A node that restarts without a coordinator fetches several views instead of one.
- **Test:** `ParameterChangeTest.SurvivesRestartsOfAllReplicasWithoutACoordinator` and `RestoreTest.RestartedNodesFetchTheNewestConfigsWithoutACoordinator`.
