# A stolen node key could supply a directory

- **Found by:** a [review of the access control](access-control.md), by a model.
- **Symptom:** See [the first fix](bug-forged-view-undoes-revocations.md) for what remained.
- **Cause:** Views were not signed.
- **Fix:** Coordinators sign each version with an HMAC under `admin.key`, which no other node has, and which outlasts their disks. Nodes only keep the signature. The store records
  the key's id once most mergers have accepted it and all nodes are of this release. From then on, a restore ignores unsigned views. A secret in the store was rejected, because a
  backup from before an erasure would then refuse every view.
- **What remains:** An empty store cannot know whether views were signed, and an earlier release drops the signature, so both accept unsigned views. Configurations differ from node to
  node, and are not signed. A node without a coordinator believes the merger from which it fetches a view.
- **Cost:** 40 bytes per update, and per commit a hash of 32 bytes per entry, and of all blocks if one has changed. If the last active coordinator had another `admin.key` than
  both the backup and the restoring one, the restore stops until an operator follows the runbook.
- **Test:** `ViewTrustTest.ForgedViewOfAMergerUndoesNoRevocation` and `ForgedViewOfAnEdgeAddsNoNode`, which showed the bug before the fix; `ViewSignerTest`;
  `RestoreTest.BackupIsRepairedAfterTheKeyHasChanged`. `ViewTrustTest.ForgedViewOfAMergerUndoesNoRevocationWithoutAKey` is the expected failure of what remains.
