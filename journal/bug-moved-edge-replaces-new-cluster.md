# One edge with an old data directory joined two clusters

- **Found by:** an independent tester, a model, who reviewed the fix of [a blocked restore](bug-new-node-blocks-restore.md).
- **Symptom:** An edge of a live cluster was restarted with the coordinators of a new one. The new cluster took the old one's id, and its publisher replaced the old one's.
- **Cause:** A store without a channel yielded to any node with a view of another cluster, and the edge had fetched one from its previous mergers.
- **Fix:** A store that has nodes yields only to a node whose view came from these coordinators' addresses, so that it cannot have been moved, or to most mergers of the other cluster.
  A majority alone would have refused the restore after a loss of machines that ran both a coordinator and a merger.
- **Cost:** Four bytes in a registration. As in 0.3.0, a store without any node yields to the first running node of another cluster.
- **Test:** `RestoreTest.OnlyAMajorityOfRestartedMergersReplacesAnotherCluster`.
