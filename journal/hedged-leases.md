# Hedged leases

**Problem.** The p99.9 of `peak_churn` was set by paused processors: 250 ms of silence, and then the stage's whole latency
again. On separate machines most failures are silent like that. A [shorter timeout](failure-timeout.md) suspects nodes
that only wait for a core, and each false suspicion of a video processor throws away 150 ms of work in flight.

**Choice.** After two missed heartbeats the leader starts a second processor on the undecided units, but logs nothing.
Whichever delivers first has the lease; at 250 ms the hedge gets it anyway. A false alarm therefore costs a replay and
delays nobody. The hedge reuses the [standby](warm-standby.md), which already had an epoch above the current one, so
fencing did not change.

The workload of `peak_churn`, cut to 16 s, with an audio and a video processor paused. An idle machine, alternating:

| | Gap, audio pause, ms | Gap, video pause, ms | Recovery, ms | Added p99.9, ms |
| --- | --- | --- | --- | --- |
| No hedge | 230, 219, 217 | 476, 546, 463 | 436, 520, 449 | 200, 246, 323 |
| Hedge | 179, 153, 160 | 402, 456, 388 | 376, 384, 372 | 271, 56, 98 |

The first round waited 135 s for the host's CPUs. The gaps include the scenario's own bursts of 100 ms, which is why
they fall by less than 150 ms.

**Cost.** A stall of 100 to 250 ms now sends each of the processor's groups of pictures to another one, and moves its
audio tracks, whose hedges answer within 20 ms. A track is hedged at most once a second.
