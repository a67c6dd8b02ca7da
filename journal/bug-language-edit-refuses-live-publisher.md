# Adding a language ended the shows that named their languages

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** After the rolling restart, a publisher whose token grants the pipeline was refused for the languages that it had used all along.
- **Cause:** The ingest compared them with the pipeline's edited defaults.
- **Fix:** For a running broadcast, it compares them with the languages of its outputs.
- **Cost:** None.
- **Test:** `PublisherAccessTest.EditedDefaultLanguagesApplyOnlyToLaterBroadcasts`. It failed without the fix.
