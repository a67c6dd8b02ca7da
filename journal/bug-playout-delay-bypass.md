# An encoder's restart bypassed the playout delay

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** After a pause of 12 s, the first 5 s of the new session reached viewers after 0.15 s instead of 10 s.
- **Cause:** The clock had one offset, the lowest of the last two windows, however old they were.
- **Fix:** `ArrivalHistory` keeps one offset per range of timestamps and source. A new session or a late unit starts a range at its actual arrival. That alone would show
  every failover and uplink stall to viewers, which the delay had hidden. The leader therefore keeps the bundles of late units until the following units have caught up
  or have failed to. Catching up needs consecutive timestamps, and never goes below the offset before the stall.
  A paused leader of an interrupted log sees no such catching up, which first gave viewers a gap of 3 s. The edge now releases those bundles no later than the successor's first.
- **Cost:** If one source lags, the delay counts from its arrival. While units catch up, edges hold less than the whole delay, down to 500 ms.
- **Test:** `PlayoutDelayTest.NewSessionAfterAPauseKeepsTheDelay`, `PauseWithContinuousTimestampsKeepsTheDelay` and `DelayHidesAStalledPublisher`. Every simulator run now checks
  the minimum delay, and the profile `playout_delays` uses 8 and 20 s.
