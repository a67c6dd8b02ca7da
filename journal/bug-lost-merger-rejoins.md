# A lost merger joined again with its old disk

- **Found by:** an independent tester, a model, of replication and storage.
- **Symptom:** 65 s after `node remove`, the merger registered and was given replicas.
- **Cause:** Its entry was deleted after a minute, and nothing else recorded the verdict.
- **Fix:** The directory keeps the id as a block of the kind `lost_merger`, which every node stores and restores. Refusing all unknown ids would have banned mergers that
  were merely removed.
- **Cost:** One block per lost merger, which counts towards the limit of 100,000. A coordinator of 0.3.0 lists these among the revoked ids, and does not enforce them.
- **Test:** `NodeRegistryTest.LostMergerIsRefusedAfterItsEntryHasExpiredAndTheStoreWasRestored`.
