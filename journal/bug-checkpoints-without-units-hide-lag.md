# A restarted merger released lagging video early after a stall of the input

- **Found by:** a model, in a sweep of the simulator's profile `playout_delays`.
- **How it showed:** two frames reached viewers 150 and 190 ms before their playout delay had passed.
- **Cause:** a restarted merger infers arrivals from its checkpoints, and counts a source's lag only if that source has units between two of them. Stages that finish a backlog while the input
  stalls cause checkpoints without new units, so the lag counted as zero there.
- **Fix:** a checkpoint inherits the lag of the next one, less the time between them.
- **Cost:** the bundles before such a checkpoint can be held longer, by at most that lag.
- **Test:** `PlayoutDelayTest.RestartedMergersCountLaggingVideoAcrossCheckpointsWithoutNewUnits`, which failed without the fix.
