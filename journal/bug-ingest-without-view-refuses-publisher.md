# An ingest without a directory ignored `channel create`

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** A valid publisher that reached an ingest just after its start got a final `unauthorized`. Another one exceeded the bitrate limit of its channel.
- **Cause:** Without the channel's entry, the ingest applied its own policy.
- **Fix:** Until it has the directory and the channel's configuration, it answers a restricted token with `unavailable`.
- **Cost:** Such a publisher retries instead of waiting.
- **Test:** `PublisherAccessTest.IngestWithoutTheChannelsSettingsAsksForARetry`. It failed without the fix.
