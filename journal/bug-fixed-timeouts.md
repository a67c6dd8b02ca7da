# Two timeouts ignored `silence_timeout_ms`

- **Found by:** a [review of the timing](timing-model.md), by a model.
- **Symptom:** By reading: with a longer timeout, a track could fall back before its processor had connected, and a backup encoder could take over during a failover.
- **Cause:** Both were constants.
- **Fix:** They derive from the configured timing. The takeover never comes before 600 ms, which also covers the pauses of an encoder.
- **Cost:** None with the defaults.
- **Test:** `TakeoverPolicyTest.TakeoverWaitsForTheFailoverOfALinkWithALongerTimeout` and `ProcessorPlacementTest.PoolIsNotExhaustedWithinTheConnectTimeout`. They need
  the new parameters, so they were not run without the fix.
