# Lowering `max_video_kbps` refused live publishers

- **Found by:** an independent tester, a model, of the operator's tools, as a lead.
- **Symptom:** After the rolling restart, a publisher above the new limit could not resume.
- **Cause:** The ingest applied its edited policy to a running broadcast.
- **Fix:** The policy's limit is at least the reservation of that broadcast. The limits of a token and of `channel create` still hold.
- **Cost:** An ordinary token that takes a broadcast over may use its whole reservation.
- **Test:** `PublisherAccessTest.LoweredBitRateLimitAppliesOnlyToLaterBroadcasts`. It failed without the fix.
