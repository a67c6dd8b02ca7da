# An edge at its replay limit skipped the live salvage

- **Found by:** An independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** When many channels lost their quorum at once, some viewers moved to the successor without the acknowledged units.
- **Cause:** A salvage needs replay feeds, and a session that got none went on as if there were no salvage.
- **Fix:** Each channel may have the feeds of its salvages beyond `max_replay_count`. Past that allowance the viewer gets a retryable error.
- **Cost:** An edge can briefly hold more replay feeds than configured.
- **Test:** `LiveSalvageTest.EdgeAtItsReplayLimitStillSendsTheSalvage`. The named test failed with the fix disabled.
