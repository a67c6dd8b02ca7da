# Empty coordinators refused the mergers after a restart of all nodes

- **Found by:** an independent tester, a model, of the operator's tools, as a lead.
- **Symptom:** The mergers had the directory on their disks, but were told to erase them.
- **Cause:** A stored view counted only for a store of the same cluster id.
- **Fix:** It also counts for a store without a channel, under the rules for a running node of another cluster.
- **Cost:** To found a new cluster, the mergers must be erased too.
- **Test:** `RestoreTest.ErasedStoreAtAFullRestartIsRestoredFromTheMergersDisks`. It failed without the fix.
