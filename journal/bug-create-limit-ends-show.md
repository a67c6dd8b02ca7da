# `channel create` confirmed a bitrate limit that ended the show later

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** The live publisher stayed on the air above the new limit, and was refused at the next restart of its ingest.
- **Cause:** A limit is checked only when a publisher connects.
- **Fix:** A limit below the reservation of a channel that has had a publisher is refused, like any other conflicting setting.
- **Cost:** Such a limit needs the end of the stream.
- **Test:** `AccessControlTest.BitRateLimitBelowTheLivePublishersIsRefused`. It failed without the fix.
