# The bitrates of `channel create` limited nothing

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** After `--video-kbps 1000`, an ordinary token published 8,000 kbit/s.
- **Cause:** The ingest took the larger of the created rate and the cluster's limit, because it could not tell a given rate from the default.
- **Fix:** The command also sends the rates that were given explicitly, and those are the limits unless the grant has one.
- **Cost:** An encoder that declares more than the given rate is now refused.
- **Test:** `CreatedChannelTest.ExplicitBitRateLimitsThePublisher`.
