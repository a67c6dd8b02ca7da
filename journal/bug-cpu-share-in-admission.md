# Admission filled a node's CPU quota

**Found by** the developers, in the simulator, while tracing [the real scenario](starved-mergers-refusals.md).

**How it showed.** `simulate --scenario scenarios/starved_mergers.toml --scale 1` suspended live channels in 8 of 8 seeds, without any fault. 0.3.0 fails likewise (5 of 8 at the default scale).

**Cause.** The size of the next batch of starts depended only on the queueing delay, which stays under 1 ms until the loop is nearly saturated. Mergers that carry about 38 channels went
from 24 to 43 within 0.6 s. Nothing kept CPU time for a repair either.

**Fix.** The batch shrinks with the loop's utilization. A starved merger or ingest with at least 8 channels takes no new channel, and refuses after 3 s. The mergers now admit about 29.
Smaller batches alone stopped the suspensions in three seeds, but the load crept up to 90%.

**Not changed.** A loop with a core of its own is still limited only by its queueing delay. Its cost per channel falls as its batches grow, so its utilization overstates its load.

**Cost.** A throttled node admits about a quarter fewer channels than it can carry. A burst on nodes that are over 25% busy is admitted more slowly.

**Tests.** `simulation.starved_mergers` (seen to fail), `simulation.starved_ingests`, `OverloadTest.StarvedNodeRefusesChannelsBeforeItsEventsWait`, `LoadSignalTest.BusyNodeGrowsInSmallerSteps`.
