# A restore undid `channel allow`, and stopped the live show

- **Found by:** an independent tester, a model, who reviewed the fix of [a lost revocation](bug-restore-erases-new-revocation.md).
- **Symptom:** The coordinators came from a backup in which a channel was stopped. The channel had been allowed and was live again, and the restore stopped it.
- **Cause:** If a store's last commit had no majority of mergers, the restore kept all of its blocks. That holds for every backup of 0.3.0, and for one taken after the mergers had stopped.
- **Fix:** Each stop, revocation or allow without a majority of mergers is recorded under a random id of its election, and the id stays in the directory. A restore keeps exactly the edits
  whose id the mergers' view lacks. A version number per block would not do, because the backup's future and the nodes' past use the same numbers.
- **Cost:** One permanent entry per election with such an edit, and one per edit until most mergers return; both count toward the limit of blocks. If no merger sends a view, the
  restore still keeps all blocks, because an ingest or an edge must not undo one.
- **Test:** `RestoreTest.BackupWithoutMergersUndoesNoAllow` and `EditsOfAnEarlierCoordinatorOverrideOnlyTheirOwnBlocks`.
