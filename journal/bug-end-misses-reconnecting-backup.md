# `channel end` missed a waiting backup that was reconnecting

- **Found by:** two testers, both models. One killed a channel's mergers before the command, and the other paused the backup's ingest.
- **How it showed:** the backup started a new incarnation, without the operator's playout delay.
- **Cause:** only the backup's connection knew that it had waited, so its next request looked like that of the next show.
- **Fix:** the ingest names the incarnation in `AwaitedIncarnation`, and the publisher returns it with each request until it is accepted. Any ingest refuses the request if an operator has
  ended that broadcast. It checks again before the acceptance, because its view may have been older.
- **Cost:** one message per wait. A client that does not return the value is not protected across a reconnect. [A later fix](bug-backup-outlasts-stop-or-retention.md) covers one that stays away until the ended entry has expired.
- **Tests:** `WaitingBackupTest.OperatorsEndDuringAReconnectGivesAFinalError` and `OperatorsEndDuringALostQuorumGivesAFinalError`, both seen to fail without the fix.
