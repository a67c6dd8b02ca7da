# Keeping a full pool of video processors on time

## Problem

Two loads failed although admission's sums were right.

- `packed_processors` had a p99 of 184 to 205 ms against 150. With one node away, nine of eleven hold eleven lanes (97.2%).
- On 140 machines of two cores, 50 channels of 150 ms per frame had a median added delay of 655 ms and 0.18% fallback.

## Rooflines

A queueing model of the first load, with random phases and no moves, gives the p99 for each share of time lost to interrupts:

| Lost time | 0 | 1.9% | 2.5% | 3% |
| --- | --- | --- | --- | --- |
| Lanes spread over the nodes, p99 in ms | 62 to 76 | 72 to 84 | 63 to 94 | 116 to 133 |
| A channel's lanes on one node | 26 to 51 | 39 to 53 | 39 to 56 | 99 to 108 |

So phases cost about 70 ms, and the rest is drift on nodes above 100%, while the pool as a whole has 2% to spare. Keeping lanes
together was not built: it does not stop the drift, and every failure scatters them again.

In the second load the model is 80.4% of the cores, and decoding in eight lanes 4.3%. Those machines lost 12 to 15% more: 5.3% in
the kernel, 2.7% to steal, and the rest to tunnels, the event loop and repeated work. They can carry 83% at best.

## What is built

- **A lane moves when its frames queue:** three in a row wait for a quarter of the lane's interval. The target needs fewer lanes
  and no backlog. In a full pool the free space thus passes from node to node, and each drains in turn; it also separates
  lanes whose frames coincide. The most delayed lane claims first, and moves that do not help back off to one a minute.
- **A processor that has its whole machine offers 0.08 cores less.** Lanes are chosen before anything can be measured. Two cores
  then get three of eight lanes (88%) instead of two of five (92%).
- **Placement predicts busy time** from each node's measured excess, and admission tolerates 2.5% of it instead of 5.3%.
- **Large pools keep 2% spare,** and a merger widens its window before a failure needs that.

## Measured

On 32 idle cores, with no violation and no fallback:

| Scenario | Added p50 / p99, ms | Longest gap, ms |
| --- | --- | --- |
| `packed_processors` before | 28 / 184, 28 / 204, 27 / 205 | 275, 310, 287 |
| `packed_processors` at 7ec1436 | 17 / 64, 18 / 63, 17 / 64 | 151, 153, 142 |
| `heavy_video` at 7ec1436, one run | 10 / 62 | 237 |
| The same with each processor pinned to two cores, 5% slower work, and a pause every 6 s | 26 / 145 | 285 |

On the 140 machines that version **still failed**: a median of 510 ms, and 0.04 to 0.07% fallback. The simulator reproduces it
with 56 processors and 20 channels, when each node's work takes longer by its own factor and four nodes are replaced. One run each:

| Work takes longer by | Version | Added p50 / p99, ms | Fallback of 41,000 frames |
| --- | --- | --- | --- |
| 9 to 21% | As on those machines | 613 / 972 | 221 |
| 9 to 21% | eb2744c | 284 / 948 | 1; 55 in a run that differed only in its heartbeats |
| 11 to 17% | As on those machines | 115 / 299 | 0 |
| 11 to 17% | Only: no hedge of a lane that merely lags | 108 / 317 | 0 |
| 11 to 17% | Only: a move analyses no frame twice | 102 / 267 | 0 |
| 11 to 17% | eb2744c | 104 / 333 | 0 |
| 7 to 17% | eb2744c | 68 / 211 | 0 |

The first two rows need 97.4% of the cores, and 99% while a node is away, so they are at the limit and vary widely.

## What failed

- **Hedging a lane that falls behind.** The hedge repeats the backlog on a node that is nearly as full, and never overtakes. Hedges
  held every free slot, which added 5% of work and left no space for moves: 9 instead of 2,900 in the first row above.
- **Links without leases.** Failed hedges widened every window. On those machines an idle link took about 2% of a core for its
  heartbeats, estimated from idle nodes with zero, three and nine links. A full processor's unused links now beat every 290 ms.
  The simulator does not charge for packets, so the table does not show this gain.
- **Renderers on the least loaded node.** They all chose the nodes with one lane fewer, and seven of 0.006 cores each took the space
  for that lane, so nothing could move. In 12 simulated runs at 99.4% the longest wait was 121 to 277 ms. Spreading them by
  hash gave 110 to 158 in 18 runs, and a steeper order of claims 96 to 124.
- **Moves that hold their space.** With two spare slots, a failover waited for them, and gaps reached 1.1 s. It now preempts a
  move; the longest gap of 18 runs is 536 ms.

## Measured costs correct declared ones only upward

A stage uses less than it declares whenever a picture has no faces, a speaker is silent or a publisher pauses. Admitting channels
into that time would make live ones fall behind when it ends, which promise 5 forbids. The processors' `work_utilization` and
`reserved_microcores` show an operator when to lower a declaration.

## The 140 machines after mixed packing

One run of `tools/fleet/heavy_video.toml` on 655bc50, with 16 processors replaced, had no violation and a longest gap of 871 ms. But 3,128 of
3,752,068 delivered units fell back, which is **0.08% against a target of 0.01%**; eb2744c had 0.003% on other machines. These figures are from the
shards' logs, because their records were not collected. The processors' median steal time was 2.7%, the worst 24%, and the coordinator's log has 86 entries for
missed deadlines.

Both versions then ran once each on the same machines. The difference was the machines', not the packing's:

| Code | Mean and worst steal time | Added p50 / p99.9, ms | Longest gap, ms | Fallback | Violations |
| --- | --- | --- | --- | --- | --- |
| 8773a96 | 3.7%, 25% | 686 / 1,121 | 1,034 | **0.096%** | 0 |
| 92903f1 | 3.8%, 29% | 737 / 1,121 | 956 | **0.10%** | 0 |

These machines are at their roofline. Of 280 cores, the model needs 225 and decoding in eight lanes 12. The processors used 249 in all, and
the host took 10. That leaves 21 cores for the tunnels, the kernel and the nodes that were being replaced. Only the 12
cores of the processors' own overhead could still be saved.
