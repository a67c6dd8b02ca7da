# Coordinators from a backup reused an incarnation id

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** After a restart of all nodes, a new channel was appended to the stored log of another, and its viewers got that channel's frames.
- **Cause:** A restarted node had no view and only an old version number, so nothing showed that the store was outdated. Even a running node's newer version was hidden
  once the store had made as many commits.
- **Fix:** Mergers store their views, and a restore uses them. A commit raises the version by 2^20 while most mergers are connected, and else by 1. For the last second,
  which no stored view may have, mergers report their highest id and discard a log whose name differs. [A later fix](bug-late-mergers-id-reused.md) covers mergers
  that return late.
- **Cost:** While the directory changes, each merger makes two more syncs per second (up to twenty for revocations), and writes at most 256 KiB/s. It encodes the view on
  its event loop.
- **Test:** `RestoreTest.BackupAtAFullRestartIsRepairedFromTheMergersDisks`, `CommandsDuringAPartitionNeitherHideARollbackNorAreLost` and `ReusedIdTest`.
