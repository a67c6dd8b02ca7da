# A restore erased a confirmed revocation

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** Empty coordinators confirmed `token revoke` before the nodes reached them. After the restore, the token published.
- **Cause:** The restore replaced all blocks by those of the nodes' view.
- **Fix:** It keeps every block of a new store, and the block changes since the election in an outdated one. It applies kept stops to the restored channels. Replies wait
  during a restore, because their changes are not committed.
- **Cost:** If an outdated store changes its coordinator before the nodes return, it keeps all of its blocks, so a later `allow` may have to be repeated.
- **Test:** `RestoreTest.RevocationOfAnEarlierCoordinatorSurvivesTheRestore` and `CommandsDuringAPartitionNeitherHideARollbackNorAreLost`.
