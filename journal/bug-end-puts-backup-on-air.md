# `channel end` put a waiting backup encoder on the air, without the playout delay

- **Found by:** A tester, a model, that ended a delayed channel with a primary and a backup RTMP encoder.
- **How it showed:** The backup started a new incarnation at once. The command had cleared the operator's settings, so new viewers got the show undelayed.
- **Cause:** The ingest answered every connection that was not accepted yet with a retryable error, as is right for the next show's publisher.
- **Fix:** A backup that has waited for the ended incarnation gets the final `channel_ended`. The leader names the cause in its refusal, because the ingest's view of the directory can be older.
- **Cost:** None. An encoder that connects again by itself still starts a new broadcast; only `channel stop` prevents that.
- **Test:** `WaitingBackupTest.OperatorsEndGivesAFinalError`, with a current and with a stale view. Both were seen to fail without the fix.
