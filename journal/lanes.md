# Lanes, and how full a processor may be

## Problem

150 ms of computation per frame is 4.5 cores per channel. A track had to fit on one node within 75% of its cores, so
nodes of two or four cores admitted nothing, and nodes of 8 or 16 were 56% used.

## Options

This table is **computed**, for 30 frames/s, 1 ms to decode, a keyframe every 2 s and a large pool. Splitting by groups of
pictures was not built.

| | Roofline | Whole track | Groups of pictures | 5 lanes |
| --- | --- | --- | --- | --- |
| Delay beyond the 150 ms | 0 | 0 | A group is 9 s of work: 2.5 s on two cores, 7 s on one | One more round trip and decoding |
| Times that a frame is decoded | 1 | 1 | 1 | 6, which adds 3.3% |
| Copies that the leader sends to processors | 1 | 1 | 1 | 6, or one per processor if they share |
| Logged per frame | One result | One result | One result | One result and one annotation |
| Repeated after a failure | Frames in flight | 5 frames | A node's share of its groups | 1 frame per lost lane |
| Cores on stage work, nodes of 2 | 100% | 0% | 90% | 87% |
| Nodes of 8; of 16 | 100% | 56%; 84% (56% under the old limit) | 90% | At least 85%; the same |

Lanes win wherever decoding is cheap beside the model. With 3 ms to decode and 10 ms to render, the model's share is 76%.

A lane is an ordinary track whose watermark steps by N, so leases, hedges, moves, checkpoints and the log audit needed no
second implementation. Missing analysis does not make the renderer fall back: that would end its lease, and send viewers a
group of pictures, at every N-th frame. N is fixed for an incarnation.

## Measured

Commit f6fcd7b on 32 idle cores, with 12 processors of two work threads; three runs each. No run had a violation or a fallback.

| Scenario | Channels, lanes | Stage work, counted once | Added p50 / p99, ms | Longest gap, ms |
| --- | --- | --- | --- | --- |
| `heavy_video` | 4, 5 | 75%; a fifth channel would not survive a failure | 11 / 114, 10 / 42, 10 / 67 | 202, 208, 270 |
| `packed_processors` | 17, 7 | 85% | 28 / **184**, 28 / **204**, 27 / **205** | 275, 310, 287 |

`packed_processors` **missed its p99 of 150 ms** there. While a node is away, nine of eleven are reserved to 97.6% (92.7% without
the repeated decoding), and interrupts add a measured 1.9% to synthetic work, so their queues do not drain. With 2.2% added, the
simulator shows the same drift. Fewer lanes decode less but pack worse: two, three and four admit 16, 14 and 16 channels.
[full-pools.md](full-pools.md) has the cure, and the figures for machines of their own.

## What failed

- **A copy of the video for each lane.** Over 7,000 simulated runs with lanes, a dozen stalled because the leader's link was
  saturated and hedges kept it so. Allowing one hedge per channel cured 2 of 12; sending a frame once per processor cured 11.
  Each hedge still sent its own group of pictures, which made the next lane late, so a processor now keeps the current group
  for all lanes of the channel. Of 2,014 runs after that, one stalled, for 2.3 s (seed 21203).
- **Catching up at a fixed rate.** At 90% there is no room for every channel to catch up at once. `overload` had 148 fallbacks
  in its burst of starts, and a simulated ingest outage of 2.5 s had over 2,000 raw bundles. A backlog is now admitted quickly
  only while the stages keep up. The simulated outage now has no fallback; `overload` was not repeated on an idle machine.
- **Judging a lane by its latency.** It stays high for seconds after a burst, where a hedge gains nothing, and creeps up on a
  slow core. Lanes are judged by the interval between their results too.
- **Reserving the backlog's share on top of the 98%** counted that margin twice, and admitted 16 channels instead of 17.
