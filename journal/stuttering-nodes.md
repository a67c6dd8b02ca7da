# Stuttering nodes

**Problem.** On separate machines the tail came from pauses of 20 to 100 ms and not from failures. They are below every hedge, and an
output passes six nodes. A few machines have most of them, and keep having them.

**Design.** Each load report carries the share of time for which the process was paused, and the share of late round trips on its median
link. The coordinator averages the larger of the two over 30 s, without the three worst reports. It sets `is_avoided` in the directory
for a node above 0.5% and three times the median of its role. At most a third of a role is avoided, and only while the others stay below
70% load. Leaderships, leases, relay trees and clients follow that one flag, by the moves that drains already use.

**Options that were dropped before measuring.**
- A continuous score in the directory would be broadcast to all nodes at every change.
- Pooling the echoes of a node's better links selects against the late samples themselves, so the median link counts instead.
- Moving all replicas off a stuttering merger costs a backfill and gains nothing, because a commit takes the faster follower. One per channel stays.

**Measurements.** One run each, so they are indications and not a comparison of three runs.

| Run | Added p50 / p99 / p99.9, ms | Longest gap, ms | Channels per core |
| --- | --- | --- | --- |
| `stuttering_nodes` with this change alone, on a shared machine | 5 / 11 / 30 | 129 | |
| 100 machines, 92903f1 | 20 / 108 / 193 | 802 | 25.6 |
| The same machines, f32611a | 17 / 47 / 100 | 626 | 30.2 |

The fleet ran `fleet_churn` for 100 s with a warm-up of 25 s, on two-core virtual machines with user-space tunnels. 14 nodes were
replaced. The machines were quiet: three or four of 116 were paused for over 0.5% of the time. `--stutter-interval 10` therefore paused a
tenth of the nodes. Neither run had a violation or a fallback. f32611a also commits once per frame and batches audio, so the fleet rows do
not give this change's own gain.

All ten paused nodes were avoided within 1.4 s of each other, before the load began. Several machines with real steal time were avoided too,
and some of those returned after 17 to 55 s. The gap of 626 ms came in the warm-up, at 11 s, when the viewers joined; its cause is not
known. After the warm-up no frame was more than 295 ms late.

**What the simulator's tests found.**
- A translator stayed on an avoided processor if every other one held another language of its channel. Sharing now costs less than stuttering.
- When all mergers stuttered, the one busy node of another role was avoided: only it had links to see late round trips on. A node must now
  also be three times worse than the median merger.

**Further changes.** Duplicates leave avoided processors, except for stages that are slow to start. An avoided merger yields in a tied election.
Neither gain was measured alone. The gap of 626 ms was not seen again. It came as the stutter met new channels, and may have been
[an overtaken candidate](hedged-elections.md#an-overtaken-candidate).

[Attribution](delay-attribution.md), [zones](zones.md), [packet loss](packet-loss.md) and [a second path](second-path.md) have their own entries.

**Not done.** RTMP and SRT encoders stay on an avoided ingest, because those protocols have no redirect.
