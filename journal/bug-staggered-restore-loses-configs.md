# A restore from one merger's disk lost the other channels' configurations

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** After a power loss and a restore, one merger started 7 s before the others. The channels of the others got no repair and no `channel set`, and their next
  stream had no playout delay.
- **Cause:** A merger stores only the configurations of its own replicas, and one that returned after the restore was never asked.
- **Fix:** Each merger of a channel without a configuration is asked for its view before it registers, and the newest copy counts.
- **Cost:** Those mergers register 0.2 s later.
- **Test:** `RestoreTest.MergersThatReturnLaterSupplyTheirConfigs`. It failed without the fix.
