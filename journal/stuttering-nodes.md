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

## Alternating on 100 machines

The same load and 116 two-core machines as above, in the order of the rows. The 16 generators got the machines with the fewest pauses in a
10 s probe. A tenth of the nodes were paused by injection, except in the last row of the first series. The last column counts the machines
that their host paused for over 0.5% of the run, and gives the worst share.

| Condition | Code | Added p50 / p99 / p99.9, ms | Longest gap, ms | Channels per core | Violations | Paused machines |
| --- | --- | --- | --- | --- | --- | --- |
| A zone cut off for 25 s | eeb0ffe* | 20 / 91 / 374 | 1,467; 1,947 with two replicas lost | 26.1 | 0 | 5; 1.1% |
| | 92903f1 | 29 / 163 / 1,464 | 4,334; 5,223 | 27.5 | 443 stalls | 8; 1.0% |
| 0.1% packet loss | eeb0ffe* | 19 / 60 / 160 | 1,213 | 28.5 | 0 | 6; 3.5% |
| | 92903f1 | 20 / 108 / 183 | 513 | 25.7 | 0 | 2; 1.7% |
| Replacement | 92903f1 | 24 / 133 / 394 | 2,152 | 25.1 | 14 stalls | 6; 3.8% |
| | eeb0ffe* | 16 / 46 / 101 | 382 | 29.6 | 1 stall | 3; 3.6% |
| | 92903f1 | 23 / 127 / 246 | 556 | 25.0 | 0 | 7; 2.0% |
| | eeb0ffe* | 18 / 99 / 201 | 887 | 28.2 | 0 | 8; 7.5% |
| | 92903f1 | 21 / 117 / 202 | 423 | 25.0 | 0 | 4; 2.0% |
| | eeb0ffe* | 16 / 56 / 148 | 406 | 29.5 | 0 | 7; 2.4% |
| Replacement, no injected pauses | eeb0ffe* | 15 / 56 / 161 | 477 | 28.5 | 0 | 7; 2.6% |
| Replacement, second series | 880ad57 | 18 / 69 / 118 | 408 | 28.9 | 0 | 3; 1.5% |
| | 92903f1 | 22 / 116 / 215 | 432 | 25.1 | 0 | 4; 5.9% |
| | 880ad57 | 16 / 46 / 93 | 517 | 29.7 | 0 | 3; 0.9% |
| | 92903f1 | 21 / 112 / 187 | 428 | 25.6 | 0 | 2; 2.7% |
| | 880ad57 | 19 / 68 / 248 | 513 | 28.8 | 0 | 3; 5.5% |
| | 92903f1 | 20 / 116 / 197 | 585 | 25.3 | 0 | 7; 1.3% |

\* 15c7330 with the change of eeb0ffe.

Avoiding nodes roughly halves the p99. **It does not shorten the longest gap**, which is the worst of 2,500 viewers and 100 s. The roofline of
that gap is one frame interval plus the time to suspect a node and hedge, about 160 ms on a quiet machine.

- The gaps of 406, 477, 513, 517 and 887 ms came at no injected failure. In the first three, the worst channels all had their publisher on one
  generator machine, which suggests that machine or its link. That of 408 ms was a cold replay after a video processor's replacement.
- The gap of 1,213 ms hit six channels when one of their mergers was replaced. A second one won its elections only a second later, so they
  continued on new incarnations.
- The one stall was a first frame that came after 2,085 ms. In that run, [starts waited for up to 4.7 s](start-bursts.md); why this channel's
  election was also slow is not known. After the change to placement the slowest start took 0.5 to 0.8 s, against 0.7 to 4.7 s before.
- In the zone runs, the five replaced mergers were removed with `node remove` after the partition. An earlier run on 14bd547, without that, had 538 stalls and
  724 missing units; [a copy without a quorum](last-copy.md#a-copy-without-a-quorum) and
  [a faster takeover](coordinator-election.md#a-lost-quorum-during-a-takeover) came from it.

### A third series, with fewer wake-ups

The same method on other machines, under replacement and injected pauses. No run had a violation, a suspension or a fallback.

| Code | Added p50 / p99 / p99.9, ms | Longest gap, ms | Channels per core | Paused machines |
| --- | --- | --- | --- | --- |
| b9ee5c2 | 22 / 60 / 106 | 345 | 31.1 | 4; 3.0% |
| 92903f1 | 20 / 97 / 150 | 438 | 25.3 | 2; 0.7% |
| b9ee5c2 | 21 / 54 / 132 | 629 | 31.5 | 3; 1.7% |
| 92903f1 | 21 / 103 / 206 | 525 | 25.5 | 2; 0.8% |
| b9ee5c2 | 21 / 78 / 184 | 451 | 31.7 | 7; 5.0% |
| 92903f1 | 20 / 90 / 143 | 345 | 25.3 | 3; 1.4% |

The gaps of 345 and 629 ms of b9ee5c2 followed a video processor's replacement; that of 451 ms came at no injected failure.
The ratio of channels per core rose from 1.15 to 1.24, and the median delay is now 0.3 to 2 ms above the release's instead of 1 to 5 ms below it.
