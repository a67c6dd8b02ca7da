# Admission overshot a node's CPU quota

**Found by** the developers, in the simulator, while tracing [the real scenario](starved-mergers-refusals.md).

**How it showed.** `simulate --scenario scenarios/starved_mergers.toml --scale 1` suspended live channels in 8 of 8 seeds, without any fault. 0.3.0 fails likewise (5 of 8 at the default scale).

**Cause.** The size of the next batch of starts depended only on the queueing delay, which stays under 1 ms until the loop is nearly saturated. Mergers that carry about 38 channels went
from 24 to 43 within 0.6 s.

**Fix.** The batch shrinks with the loop's utilization. The mergers now admit about 31, and both starved scenarios pass 16 of 16 seeds.

**Tried and withdrawn: a share of CPU time for repairs.** A node refused new channels once its loop had been starved for 3 s. In two batches of parallel real runs, apparently during a slow phase of the host, that refused
half of 100 channels although the admitted ones had gaps of only 70 ms. So admission still fills a throttled node to about 90%.

**Cost.** A burst on nodes that are over 25% busy is admitted more slowly.

**Tests**, both seen to fail: `simulation.starved_mergers` and `LoadSignalTest.BusyNodeGrowsInSmallerSteps`.
