# Packing channels of different costs

## Problem

`mixed_video` was refused at 15% of its cores, and another mix at 32%. Lanes were chosen as if the pool held copies of one channel,
and admission assumed that small tracks stay spread over every node, so that a lane of 0.9 cores fitted on no node of one core.

The roofline is the admission limit: 90% of a large pool and 88% of twelve nodes, less the repeated decoding of lanes.

## Options

| Option | Result |
| --- | --- |
| Lanes so small that any placement leaves room | Needs lanes below a tenth of a node, which 32 lanes cannot give a heavy model on small nodes, and does nothing for whole tracks. Not built |
| A coordinator that plans all placements | Failovers would depend on it. Not built |
| A track displaces smaller ones, by planned moves | Chosen. Admission only has to prove that tracks of at least each cost cannot block every node |

## What each change gains, and what it costs

The property test runs admission, placement and the reservation tables with instant moves. Each mix has 12 to 40 nodes, up to four
models and six frame rates, with starts, stops and 30 refusals, each followed by the loss of a node. Its figure is the lowest share of stage
work that a refused channel would have made. The simulator sweep offers 120% of 12 to 16 nodes at once, then kills, pauses and drains one; 40 seeds.

| Change | Gain by itself | Cost elsewhere |
| --- | --- | --- |
| Displacement | The median of that figure is 86, 87, 87 and 88% on nodes of 1, 2, 3 and 4 cores. `mixed_video` admits all 12 channels | A failover that displaces waits for those moves. In the sweep's full pools the longest gap is 210 to 560 ms, against 110 to 290 in emptier pools that displaced nothing |
| More lanes for the space that is free, before the usual ones stop fitting | One core: 9 instead of 11 of 200 mixes below 80%, median +0.7 points. Two cores: 1 instead of 4 | A second search at each admission |
| A start outlasts colliding offers | The sweep fills 76 to 88% instead of 37 to 88% | A pool that is really exhausted may refuse 300 ms later |
| A displacing track waits 800 ms instead of 300 | Seeds with fallback: 0 instead of 2. Longest gap 560 instead of 897 ms | A blocked track tries another processor later |
| Processors report the eight lowest ranks of each cost | Refused preemptions in a steady shortage: at most 1 instead of 330 in 4 s | About 100 bytes per cost in a load report |
| A whole track is not late while it delivers once per `cpu_per_unit` | At most 2 offers instead of 24 in the 3 s after a pause of 100 ms, for 60 ms at 15 frames/s | Such a track, if it fails with a backlog, is hedged up to one frame later |

**The target of no refusal below 80% is missed on the smallest nodes:** 14 of 400 mixes on one core (lowest 76%), and 1 of 400 on two (just
under 80%). The cases that were examined had at most 24 nodes, and channels of 3 to 7 cores whose earlier lanes left gaps that only many lanes
could fill, at a higher cost in decoding than the pool had left. Lanes cannot change within an incarnation.

**The order is not exact in a shortage.** With four of 12 to 16 nodes lost, half of the sweep's runs leave some channel in fallback
while a newer one is processed, and some older channels fall back briefly. Preemption works within one processor, so a large lane cannot use what small
lanes of lower channels hold on several. Displacement followed by preemption would cure that, and is not built. With equal channels the order is exact.

A standby does not displace. With stages that start in 1 s, nearly every seed of the sweep therefore has some marked fallback after a failure, with
gaps of at most 1,251 ms and no violation.

## Real runs

All were on a machine that builds and other tests kept busy, so they show admission and safety, but **not the delay limits**. None had a
violation. `packed_processors` was not run, and none of the three scenarios has passed at full size since this change.

| Scenario | Added p50 / p99, ms | Longest gap, ms | Fallback |
| --- | --- | --- | --- |
| `mixed_video`, 12 of 12 admitted; two runs before the fix for whole tracks, which the second one revealed | 394 / 886, 40 / 701 | 539, 235 | 0.7%, 0 |
| `heavy_video`, one run | 335 / 968 | 444 | 0.5% |
| One of its channels on four processors, alternating: this version | 25 / 257, 28 / 184, 20 / 265 | 350, 272, 360 | 0 |
| The same with 0.2.0 | 348 / 824, 32 / 461, 19 / 179 | 368, 421, 186 | 0.3%, 0, 0 |

The last row shows that the noise alone can cause such a miss. The slowest recovery of those runs was 313 to 362 ms in this version, 236 and 313 in
two more, and 131 to 259 in 0.2.0; the cause of that difference is not known.

`tracksplit local` on six cores now admits four of six 720p channels, which used 4.7 cores. One run, on the same busy machine, had 196 fallbacks
in its 16 outputs over 32 s, start-up included.

## What failed

- **The fewest lanes that fit the free space.** The last channels of a uniform pool then became whole tracks, whose failover displaced a
  node's worth of lanes: gaps of 580 to 840 ms and fallback in the full-pool tests. Fewer lanes than usual are now the last resort.
- **Repeating admission's proof in the merger.** The proof tries a few slot sizes, which depend on the node's limit, so it could fail at 99%
  after it had succeeded at 98%, and an admitted track had no processor in 9 of 200 mixes on two cores. The merger now does a dry run of the moves.
- **Smaller lanes, for more freedom.** They decode more, and their frames queue behind each other. Mixes below 80% of 400, and the simulated
  wait of a frame in `mixed_video`, two runs each:

  | Lanes | One core | Two cores | Wait p50 / p99, ms | The same with 10% slower work |
  | --- | --- | --- | --- | --- |
  | As built | 14 | 1 | 2 / 66 to 129 | 74 / 186 to 394 |
  | At most half a node, if as many channels fit | 24 | 3 | 20 / 140 | 39 / 183 to 228 |
  | At most a third | 62 | 7 | 19 / 122 | 40 / 154 to 190 |

  So large lanes are better on good machines, and worse on slow ones: a lane of 0.91 cores on a node of one has nothing to shed.
- **Breaking ties by the lanes that fit beyond the last whole channel.** It gave 12 instead of 29 of 1,000 mixes below 80% on one core, but
  lowered the worst from 75 to 71%.
- **A tighter proof in admission**, from the smallest sum of the present tracks that can block a node. It gave 26 instead of 29 of 1,000 mixes
  below 80% on one core, and raised the worst from 75 to 76%, for an exponential search. Most of those refusals are of one channel that needs
  a fifth to a half of the pool.

## Headroom

The reserve for a failed node's backlog was 40% of the lost cores, whatever their load. At `headroom_fraction = 0.72` that left nothing.
Admission now fills at least 75% of what remains, as 0.1.0 did. A pool of two nodes thus admits 0.75 instead of 0.6 of a node.
