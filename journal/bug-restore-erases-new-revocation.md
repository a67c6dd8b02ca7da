# A restore erased a confirmed revocation

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** Empty coordinators confirmed `token revoke` before the nodes reached them. After the restore, the token published.
- **Cause:** The restore replaced all blocks by those of the nodes' view.
- **Fix:** It keeps every block of a new store, and the block changes that an outdated one has confirmed. It applies kept stops to the restored channels. Replies wait
  during a restore, because their changes are not committed.
- **Cost:** See [the regression](bug-restore-stops-allowed-channel.md) of the first version of this fix.
- **Test:** `RestoreTest.RevocationOfAnEarlierCoordinatorSurvivesTheRestore` and `CommandsDuringAPartitionNeitherHideARollbackNorAreLost`.
