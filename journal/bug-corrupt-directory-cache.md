# One flipped bit in `directory_cache` stopped a merger

- **Found by:** an independent tester, a model, of replication and storage.
- **Symptom:** The merger exited at each start, although its log was intact.
- **Cause:** The file was the only copy of the cluster id, so it could not be discarded.
- **Fix:** A second file repeats the cluster id and the mergers' addresses. If both are damaged, the error names them and the remedy.
- **Cost:** Two more syncs when a merger joins.
- **Test:** `DirectoryCacheTest.MergerStartsWhileOneCopyIsIntact`.
