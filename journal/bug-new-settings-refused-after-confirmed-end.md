# The next show was refused just after the previous one's end

- **Found by:** An independent tester, a model, whose part was the whole cluster under load and faults.
- **Symptom:** A show with other languages got the final error `invalid_request` for about 0.25 s after the previous publisher had received
  `is_ended`.
- **Cause:** The ingest judged by the directory, which lists a stream as live until its output is complete.
- **Fix:** On a conflict, the ingest asks the leader with `OpenInput::is_probe`. If the input has ended, or no leader answers, the publisher is told
  to retry. The coordinator no longer raises a reservation for a request with other settings.
- **Cost:** The refusal takes one more round trip.
- **Test:** `NextShowTest.OtherSettingsAreRefusedForGoodOnlyWhileTheStreamRuns`.
