# A restore dropped the settings of idle names

- **Found by:** An independent tester, a model, who reviewed [their retention](bug-waiting-publisher-sheds-settings.md).
- **Symptom:** After a coordinator started with an empty disk or a backup, the next show of a created name had no playout delay.
- **Cause:** Only ingests keep expired entries, and the restore replaced the store's entries with the view of any node.
- **Fix:** The first one added the entries of an ingest's view and kept the store's. That lost them if every ingest had restarted, and [brought back cleared
  ones](bug-restore-revives-idle-settings.md). Now every node's copy has them, hidden from mergers' and edges' role code, and every merger stores their configurations.
- **Cost:** One entry and configuration per idle name in each merger's stored view. Its writes are limited to 256 KiB/s, so thousands of such names delay them by seconds.
- **Test:** `IdleSettingsRestoreTest`. `IngestThatReportsLastHasThem` and `BackupHasThem` were seen to fail without the first fix, and `MergersHaveThem` without the second.
