# One new node prevented the restore of the directory

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** All coordinators lost their disks. A node with an empty disk registered first, and every running node was refused for good.
- **Cause:** Only a store without any node could be restored.
- **Fix:** A store that never had a channel yields to a running node of another cluster. The restored directory records the superseded cluster id, and its nodes are told
  to register again. A delay before the first admission would not have covered a partition.
- **Cost:** See [the regression](bug-moved-edge-replaces-new-cluster.md) of the first version of this fix.
- **Test:** `RestoreTest.NewNodesThatRegisterFirstJoinTheRestoredCluster`.
