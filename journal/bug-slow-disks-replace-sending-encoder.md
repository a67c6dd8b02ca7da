# Slow mergers made a backup replace a sending encoder

- **Found by** an independent tester, a model, whose part was the encoders.
- **How it showed.** While the disks stalled for 1.2 s, the ingest held the units back. The backup took over, and up to 559 buffered units were dropped.
- **Cause.** The 600 ms without a unit counted time in which the session waited for the mergers.
- **Fix.** That time does not count while units await their commit, or while the ingest reports with `InputDeferred` that it holds units back.
- **Cost.** A backup takes over one commit later.
- **Test.** `PausedInputTest.BackupWaitsWhileThePublisherWaitsForACommit`.
