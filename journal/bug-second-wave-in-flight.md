# The ingests sent a second batch of every channel to mergers that had lost their CPU time

- **Found by:** a developer, a model, in a trace of each batch in the simulated `capacity_loss`.
- **How it showed:** the cutoff fell in time, at 1.1 to 1.3 s of delay, but the channels that stayed became up to 3.5 s late.
- **Cause:** after 1 s without an acknowledgement, a stream counts as waiting for a failover, and its units no longer counted as in flight. The units that were in flight at the loss take
  1.3 s, so all passed that limit together. The queues replaced them just before the cutoff fell, and the mergers needed another second for the units of suspended channels.
- **Fix:** while a merger overruns, those units count for 1.5 s. No threshold of the cutoff has changed.
- **Effect:** seeds 90001 to 90024 of that scenario had 7 stalls instead of 14. In 400 seeds of `shortages`, the same 19 fail. [The rest](bug-late-after-cpu-loss.md) is open.
- **Cost:** beside an overrunning merger, a channel without a quorum keeps its share of the limit for 0.5 s longer.
- **Test:** `InputPacingTest.UnitsInFlightAtAnOverrunningMergerCountAfterTheStallTimeout`. Without the fix, 81 units were queued instead of 41.
