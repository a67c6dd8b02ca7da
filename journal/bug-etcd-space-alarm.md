# Nothing cleared etcd's NOSPACE alarm

- **Found by:** an independent tester, a model, as a lead from reading.
- **Symptom:** Once old revisions have filled the quota between two compactions, etcd refuses every write, so no coordinator stays active. A test with a quota of 4 MiB showed it.
- **Cause:** The alarm lasts until it is cleared, even after a compaction.
- **Fix:** Each member's supervisor checks for the alarm every second, and then compacts, defragments and clears it. An operator's own etcd is left alone.
- **Cost:** One status request per second.
- **Test:** `EtcdMemberTest.WritesContinueAfterOldRevisionsHaveFilledTheQuota`.
