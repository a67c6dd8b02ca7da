# A second path to the edge

**Question.** An edge that follows a relay turns to the leader once the relay has been silent for 70 ms. Would a second, always-open
subscription shorten the tail of the most-watched channels?

**Built.** Commit 90b603d. With `edge.second_path_viewer_count`, an edge subscribes to the leader beside its relay, and its cache drops the
later copy of each part.

**Measured.** Two channels of 1 Mbit/s had 1,200 viewers on 12 edges, with `spread_viewer_count = 50`, so that most edges followed a relay.
A random edge was paused for 1 s every 3 s. Both settings ran side by side on eight cores, three times.

| | Added p99, ms | p99.9, ms | Longest gap, ms | Frames over 40 ms late at the ten worst edges | Between nodes, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Hedging | 29, 30, 31 | 104, 101, 104 | 190, 198, 213 | 5,256, 6,048, 7,324 | 63, 60, 61 |
| Second path | 30, 30, 31 | 101, 111, 101 | 191, 199, 184 | 4,131, 5,190, 5,112 | 91, 87, 91 |

**Decision.** Hedging stays, and the code was removed. The second path saves about a fifth of the late frames, but it changes neither
the percentiles nor the gap. A relay has viewers of its own, who need 140 ms or more to leave it, and that is longer than its
children need. The leader would also send one copy to each edge, which the tree exists to prevent.

A second connection from each viewer would cover those viewers too. It doubles the edges' work and the viewers' traffic, and was not built.
