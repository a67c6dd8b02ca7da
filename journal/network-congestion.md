# One signal of congestion for each node

## The problem

On 600 nodes, the loss of a zone collapsed the cluster while its event loops were under half busy. The machines had run out of network, which nothing
measured. Even without a fault, five of six hedges were cancelled.

## The reproduction

`simulate --scenario scenarios/zone_loss_many_nodes.toml --noise`: 72 channels of 1 Mbit/s on 12 mergers with links of 120 Mbit/s; one zone of three is
cut off for 15 s. No TLS. All figures below are simulated. The noise gives 1.1 wrong suspicions per node and second, as the fleet did.

- The simulator's earlier links gave each connection an equal share, so bulk never delayed a heartbeat. The new model has one queue per direction.
- The model against real processes: with three mergers limited to 8 Mbit/s for 1.5 s, the p99 of the added delay was 1,454 ms simulated and 1,352 ms
  real (one run, TLS, 35% steal).
- A first guess of 85 Mbit/s collapsed under every design, because the live units alone needed up to 104 on the busiest merger.
- Runs are chaotic: any change redraws which mergers lead what. Three seeds only show large effects.

## The signal

| Option | Verdict |
| --- | --- |
| The kernel's unsent bytes | Not built. It needs a system call per link, and misses a queue outside the machine |
| The median of the regular echoes | Not built. They are 2 s apart |
| A probe to a random peer every 20 ms; the lower quartile of the last nine | Chosen. A dead zone is a third of the peers, and does not raise it |

Probes run only for 5 s after a message or an echo was over 5 ms late, so a healthy network carries none. On a quiet network, a queue in the sending direction
alone can therefore go unnoticed for 2 s. The figures below are from permanent probes.

## Each use by itself

p99 of the added delay in ms, for seeds 1, 2 and 3:

| Change | p99 | Violations |
| --- | --- | --- |
| None | 268, 6,266, 271 | 29 |
| Copies, replays and moves yield to the signal | 360, 4,915, 222 | 26 |
| A merger sends two heads at once, or one if congested (before: two to each peer) | 270, 2,150, 381 | 13 |
| Speculative hedges yield to the signal | 305, 6,881, 591 | 37 |
| Timeouts grow by twice the signal | 399, 742, 281 | 0 |
| All four | 175, 931, 211 | 0 |

On seven other runs, all four together gave 151 to 213 ms and no violation, against 226 to 4,464 ms and two failed runs. Pacing hedges showed no gain by itself.
The final version sends four heads at once on an idle network, does not delay a head's acknowledgement, and allows one move in 5 s after congestion;
these three were not measured by themselves.

## Stalls of several peers

Each link learned its own peer's jitter, but the next stall is usually another peer's. Seven runs each, with the four changes above:

| The suspicion timeout follows | Wrong suspicions | Cancelled hedges | Elections (24 are needed) | Failed runs |
| --- | --- | --- | --- | --- |
| The link alone | 770 to 1,032 | 201 to 459 | 39 to 136 | 1 of 14 |
| The 85th percentile of the links' jitter | 738 to 937 | 197 to 308 | 55 to 94 | 2 of 7 |
| The largest jitter of any link | 414 to 584 | 52 to 179 | 31 to 86 | 1 of 7 |
| The third largest lateness of different peers, over 30 s (chosen) | 94 to 144 | 13 to 63 | 24 to 57 | 3 of 7 |
| The same, with the coordinator's move budget | 114 to 161 | 3 to 80 | 23 to 47 | 0 of 7 |

It does not extend the failure timeout. On noisy machines, a hedge for a real failure therefore starts after up to 250 ms instead of 70. The longest gap was
490 to 594 ms in the last row, against 378 to 710 ms in the passing runs of the first.

In the three failed runs that were traced, live units alone filled the links of one to four mergers, while others led almost nothing. In one of them the coordinator had
avoided nodes for stuttering although all were equally noisy. It now limits that.

## What stands in the way

- Nothing moved leaderships off a merger whose link is full of live units, and the budget counted chunks and not bytes. [Both have changed](zone-recovery.md).
- A stage's own burst still starts a hedge.
- The budget does not count packets, and only mergers have one.
