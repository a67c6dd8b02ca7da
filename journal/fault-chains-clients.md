# Chains of faults on ingests and edges

## Problem

The scenario files leave seconds between faults, so each fault meets a warm, healthy cluster. Generated scenarios with
faults 0.3 to 5 s apart, on several roles at once, gave viewer gaps of 1 to 5 s where one fault costs about 600 ms.
Each figure below is one run on a machine with a load average of 10 to 48, and a disk shared with other clusters.

## Ingests

| Cause | Fix | Longest gap, before and after |
| --- | --- | --- |
| A new connection to an ingest that cannot send has no stream to probe. Heartbeats still arrive, so it waited until the links closed | A merger that reports the ingest as silent counts as unreachable | 5,161 and 719 ms, with the next row |
| A redirect named an ingest that had failed within 5 s, so the publisher asked the broken one again | A client that was dropped after acceptance goes to the next address | |
| Each publisher that moved made the leader send `CloseStream` to the old ingest. That counted as an answer to the probe, and restarted the timeout of the others | Messages do not count while the merger reports silence | 1,044 and 616 ms. The partition lasted 1 s |
| A partitioned ingest or edge cannot learn that another has started, and kept its clients because it knew no alternative | It releases them without a redirect | Found by reading. 5,273 and under 700 ms for a simulated ingest |

## Edges

A new feed starts at the last join point. The leader replays that from an earlier checkpoint, which is usually no longer in
memory. When 50 channels moved to one edge together, viewers waited for those reads although their cursors were in memory.

| Option | Result |
| --- | --- |
| Start the feed at the first viewer's cursor | Not built: viewers without a cursor would wait for the next keyframe |
| After about 100 ms, serve the cursor from a replay feed until the live feed arrives (kept) | A drain: 901 to 240 ms. A partition: 1,497 to 423 ms |

An edge that resumed from a 9 s pause caught up all its feeds from the leaders' disks, although their viewers had left. New
viewers got the stale join point and then waited.

| Step | Longest gap |
| --- | --- |
| Before | 2,810 ms |
| Discard feeds without readers after an outage | 2,216 ms |
| Also hold new viewers for 150 ms after a pause | 1,171 ms, and 2,390 ms in a second run |
| Measure the age of the last cursor request in real time | 725 ms |

A recent request with a cursor keeps a feed, because after an outage of all edges the viewers return for exactly the missed
bundles, and replay feeds are limited. That age was first measured in observed time, which stands still during a pause, so
requests from before the pause kept most feeds. The first two steps were therefore never measured without that defect.

The price is the join time after the pause, when the discarded feeds start again from disk: the run's p99 rose from 265 to
845 ms.

## What remains

42 generated chains without merger faults had no violation; 24 of them ran with all fixes. Two of those 24 had a gap
above 800 ms:

- 2.9 s: one of two ingests was partitioned, and the other had just started with an empty directory during coordinator
  faults. No ingest could serve.
- 978 ms: an edge paused, with a playout delay of 1 s and a load average of 48. Not traced. A cursor before the join point
  is still read from disk.
