# A disconnected backup went on air without the operator's settings

- **Found by:** a tester, a model, for `channel stop` and `channel allow`. A developer, also a model, found the return after `retention_s` by reading.
- **Symptom:** the backup started a new broadcast without the playout delay or the pipeline of `channel create`.
- **Cause:** both commands clear those settings, but only an entry with `is_ended_by_operator` refused a backup. A stopped entry did not, nor did a removed one. The coordinator likewise continued a lost incarnation that had been stopped.
- **Fix:** one rule, `check_awaited_broadcast`, refuses a backup whose broadcast was ended or stopped. If the entry is gone, it admits the backup only if the name has settings of an operator now.
- **Cost:** a backup that returns over `retention_s` after an ordinary end gets `channel_ended` too, as a primary does, unless the name has such settings.
- **Tests:** `WaitingBackupTest.StopThatIsLiftedDuringAReconnectGivesAFinalError`, `ReturnAfterTheRetentionGivesAFinalError` and `AccessControlTest.BroadcastIsNotContinuedAfterALiftedStop`, all seen to fail without the fix.
