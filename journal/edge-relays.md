# Steering and relays

**Problem:** the top channel needs hundreds of edges, each of 2,000 channels should be on as few as possible, and a merger
can feed only a few subscribers. All of it must work without a coordinator.

| Option | Verdict |
| --- | --- |
| The coordinator assigns edges to channels by reported load | Not built: it stops with the coordinator, and a flash crowd is faster than a load report per second |
| Separate structures for steering and relaying | Not built: edges would relay channels that nobody watches on them |
| One rendezvous-hashed tree per channel for both | Chosen. Viewers overflow from parent to child, so the edges that carry a channel form a connected subtree. A parent's score is higher in every directory view, so there is no cycle |

When a parent fails, its children go straight to the leader instead of trying each ancestor in turn. That costs one timeout
instead of one per level, and adds at most `relay_fanout` subscribers per failed edge, until the tree is rebuilt.

In the simulator, with 13 edges, a fan-out of 3 and 100 viewers, the leader has one subscriber; three after the root's death;
and one again within 6 s of the directory's update. With real processes (`scenarios/edge_faults.toml` with `relay_fanout = 3`
and `spread_viewer_count = 20`, 600 viewers, load average 30 to 48), no run had a violation. The longest gaps:

| Fault on the busiest edge | 12 edges, trees | 3 edges, direct |
| --- | --- | --- |
| Kill | 77 ms | 72 ms |
| Pause | 455 ms | 548 ms |
| Partition | 755 ms | 519 ms |
| Drain | 155 ms | 157 ms |

A partitioned relay is slower because it first tries the leader, which needs a second timeout. On separate machines a
partition cost 1,014 ms, so the wait after the links fall silent was then cut from 200 to 100 ms; that is not remeasured.

Old cursors first had a design of one subscription per viewer. Shared ranges of 64 bundles replaced it before it was built:
when an edge dies, thousands of viewers arrive with nearly the same cursor.

A dead root still cost its viewers two timeouts in a row. [The scaling journal](scaling.md#silent-edges) has the fixes and their gains.

## Flash crowds, and a gap without a fault

Every first request went to the channel's root, so 100,000 joins in 5 s would have needed 20,000 handshakes a second on one edge, and up to four for each viewer. Each edge now has
a share of 400 redirects a second, and then serves the channel itself. In the simulator, 2,000 viewers that join 106 edges within 0.1 s cause fewer than 500 requests at any of them.

A run of 600 nodes had a gap of 1,435 ms in a popular channel while its audience joined. Its records do not show the cause, but two were found that can produce it:

- The root kept the first 2,000 viewers. For that run's top channel these would be 690, or 1.7 Gbit/s through one machine. It now passes them on from 250 Mbit/s. A lower
  limit would put most viewers of such a channel two relays deep.
- A feed left a working source as soon as its link to a new parent was up. A parent without the channel first loads a group of pictures. With a read of 1 s, the simulated gap was
  1,014 ms. With a probing subscription beside the working one, it is under 50 ms.

## What a relay's failure cost, and the stall of the largest audience

A run of 600 nodes had one stall of 2,084 ms at 25 s. I suspected the relay tree, but the stall was missing from the list of gaps, so it was a join. Its time and the scenario's seed identify the viewer:
it ran on the load machine whose other viewers had gaps of 830 and 850 ms in those seconds. The records cannot show what it did. A viewer on such a link, however, closed all its hedges whenever
one attempt was answered with a redirect, and started over with a new handshake. It now follows the redirect beside them, and declines redirects from its second hedge on.

The benchmark now lists a viewer's requests, errors and heartbeats for the longest gaps and joins. With 106 simulated edges and the busiest one paused, those showed two more faults:

- A child that had lost its relay took its connecting links to the mergers for a partition after 70 ms. It then dropped its own children, advised its viewers to leave, and turned away the displaced ones.
  With 25 ms of delay, 12 of 13 edges did so, and the leader had 13 subscribers instead of 4. Such a feed now has 500 ms to connect, if any other link of its edge works.
- Three redirects used up a viewer's four hedges, so the next refusal made it wait for 250 to 375 ms.

| One-way delay, with noise | 2 ms | 5 ms | 10 ms |
| --- | --- | --- | --- |
| Longest gap before, ms | 538 | 317 | 904 |
| With all of these changes | 239 | 317 | 432 |

In the next run of 600 nodes, of which 82 of 112 load generators took part, the slowest join took 455 ms. Without one congested load machine, the longest gap was 610 ms, at an edge's replacement: that viewer opened five connections.
Ending its redirects after the second would save about 200 ms, but could put nearly twice `spread_mbit_s` on one edge, and was not built.

100,000 simulated viewers of a channel with 5 frames a second joined 106 edges within 5 s with a p99 of 125 ms, and the longest gap was 305 ms, a paused edge included. The slowest joins waited at the entry edge,
to which five avoided edges sent all their viewers. Each now sends it 50 a second.
