# A stage server that hung while it loaded was never restarted

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** Every audio packet fell back for the 140 s of the run, although a new start would have succeeded.
- **Cause:** The state `loading` had no timeout.
- **Fix:** A server that is not ready within 60 s is restarted, with twice the time for each further attempt.
- **Cost:** A server that needs over 60 s loads more than once after each start of its processor: 100 s of loading take 160 s.
- **Test:** `StageServer.IsRestartedWithMoreTimeUntilItLoadsWithinItsTimeout`.
