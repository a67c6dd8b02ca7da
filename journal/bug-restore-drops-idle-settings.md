# A restore dropped the settings of idle names

- **Found by:** An independent tester, a model, who reviewed [their retention](bug-waiting-publisher-sheds-settings.md).
- **Symptom:** After a coordinator started with an empty disk or a backup, the next show of a created name had no playout delay.
- **Cause:** Only ingests keep expired entries, and the restore replaced the store's entries with the view of any node.
- **Fix:** It adds the expired entries of the newest view of an ingest, and keeps those of the store.
- **Cost:** A backup can bring back settings that `channel end` has lifted since. They are still lost if neither the store nor a running ingest has the expired entry.
- **Test:** `IdleSettingsRestoreTest.IngestThatReportsLastHasThem` and `BackupHasThem`, both seen to fail without the fix. `MergersHaveThem` is the expected failure of what remains.
