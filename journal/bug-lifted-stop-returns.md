# A restore without mergers undid `channel allow`

- **Found by:** a developer, a model; it was left open by [an earlier fix](bug-restore-stops-allowed-channel.md).
- **Symptom:** The coordinators came from a backup with a stop that had since been lifted. Ingests and edges reached them before any merger, and the live show was
  stopped.
- **Cause:** Only a merger's view may lift a block, but the restore ended after 2 s without one.
- **Fix:** While the store has a block that the views lack, the restore waits for a merger's view. It gives up once most mergers have come without one, or after
  `lost_timeout_s`. The block then stays, because a view of an ingest or an edge cannot be told from a forged one.
- **Second fix:** A [signed view](bug-stolen-node-key.md) of any node lifts a block. The wait remains only for unsigned views.
- **Cost:** Commands fail during that wait.
- **Test:** `UnsignedRestoreTest.MergersThatReturnLaterLiftTheStopsOfABackup`, which failed without the first fix, and `RestoreKeepsTheStopsOfABackupIfNoMergerReturns`. The two
  `ViewTrustTest.LiftedStop...` tests showed the bug before the second.
