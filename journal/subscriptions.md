# Nodes get only the entries that they use

**Problem.** Every channel's entry went to every merger, ingest and edge, and the coordinator scanned all channels ten times a second. The goal is 20,000 channels on 2,000 nodes below one core, a failover within 2 s,
a stop at every edge within 1 s, and admin calls with a p99 of 50 ms at 2,000 channels. [The manual](../docs/internals/control-plane.md#who-gets-what) describes the result.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who answers without a coordinator? | Three mergers by rendezvous hashing over 1,024 buckets. A change of the mergers moves only its buckets | Asking all mergers: 800 handshakes per edge. Routes on disk: a merger that restarts gets them from the other holders |
| What does a registration resend? | What differs by digests, which need no history and hold after any restore | Deltas by version. Once a commit reaches only a few nodes, their versions differ, and a new coordinator has no history: 400 MB per failover, by estimate |
| When is an absent entry removed? | Only for a watched name, and below the `next_channel_id` of an answer for that name | The view's own bound, which would take every unwatched channel for removed |
| A coordinator that is paused, unnoticed? | The lookup asks a merger after 20 ms | Waiting 800 ms for the session to end. The failover tests keep their limit of 170 ms with the hedge |
| How does a relay learn the channel? | The child sends the name, and the relay looks it up | Sending the entry would save a round trip, but lets one edge write another's view |
| How does an ingest choose a merger's cutoff? | A lagging merger sends the ranks of its channels | Only its own channels: an ingest with one late channel would suspend all below it |
| A standby's copy of etcd? | A watch. It is trusted once it has shown the unique leader value of the takeover | Comparing revisions, which a restored etcd repeats |

The leader record's renewal was already on a thread of its own, and no run here had an unintended election, so it is unchanged. So are the single transaction in flight and `sync_commit_index`.

## What the profiles showed

Each step was found with `tools/control_load` at 2,000 nodes, and none had been in the plan but the scans.

| Finding | Change |
| --- | --- |
| The nodes never finished registering. Each compared its list of mergers with the cached one at every node change, which was quadratic; a linear pass still took 60% of the generator | Only the changed nodes are examined |
| The mover took 71% of the active coordinator at 13,000 channels, mostly in `rebalance_replicas`, and starts fell to 30 a second | Indexes, and turns of 2,000 channels. It then takes 7% of 0.3 cores at 20,000 |
| The search for lanes took a fifth of the coordinator during starts | Equal channels of one batch share it |
| Inspecting a channel opened a TLS connection to every ingest | Median 73 to 29 ms at 600 nodes |

**A wrong guess** was that sending every node's entry to every node would matter under churn. One replacement every 2 s adds about 0.6 MB/s and at most 0.06 cores at 2,000 nodes. It matters at a cold start, which sends about 150 MB by the simulator's count and takes 4 to 10 s on this machine, and whenever many nodes flap.

## Figures

`tools/control_load/measure.py`, with three coordinators, etcd and TLS. Everything ran on one 32-core machine that compilers kept at a load average of 40 to 150, without steal time, so times are upper bounds and vary by a factor of two. Each cell lists all runs.

| 600 nodes, 2,000 channels | Before (31385f17) | After |
| --- | --- | --- |
| Bytes that the coordinators send per start | 170, 169 kB | 27, 26 kB |
| The second 1,000 starts at once | 5.2, 4.1 s | 2.7, 1.0 s |
| Active coordinator without changes | 0.22, 0.23 cores | 0.08, 0.11 cores |
| A stop reaches every edge, slowest of 10 | 448, 355 ms | 34, 33 ms |
| Failover until all nodes have a session, six times | 1.1 to 1.8 s | 0.9 to 1.4 s |
| Admin calls for shows, events and pages of channels or nodes, worst p99 | 156 ms | 40, 40 ms |
| `GET /v1/channels/NAME`, p99 | 142 ms | 118 ms; 49 ms after the change above |
| `GET /v1/cluster`, p99 | 120 ms | 39, 64 ms |

The earlier version was not run at 2,000 nodes, where its views would need over 28 GB.

| 2,000 nodes, 20,000 channels | Three runs, of which the first lacks the last changes |
| --- | --- |
| Active coordinator without changes | 0.29, 0.38, 0.40 cores; its etcd 0.03 to 0.06, and a standby 0.15 to 0.22 |
| With a replacement every 2 s | 0.29, 0.43, 0.46 cores |
| The last 1,000 starts at once | 1.5, 2.7, 5.6 s, with 29, 32 and 36 kB each, heartbeats included |
| A stop or a revocation reaches all 360 edges, slowest of 20 | 132, 243, 190 ms |
| Failover, nine times | The first session at 1.2 to 1.6 s, half at 1.7 to 2.3 s, and all at **2.2 to 2.9 s**, which misses the goal |
| Admin calls for shows, events and pages of channels, worst p99 | 67, 290, 272 ms |
| The node list, the cluster and a channel's inspection, worst p99 | 297, 649, 349 ms |

In `simulate_scale --channels 500`, with the real roles, a start costs 24.9 kB of control traffic at 100 nodes and 26.9 kB at 2,000. In the small cluster, a merger more often has both the log and the route.

## What remains

- A failover at 20,000 channels costs the new coordinator about 1.2 s of CPU time after the timeout of 0.8 s: 0.3 s to decode and index the entries, and the rest for 2,000 registrations with 130,000 watches and 20,000 reports. A standby that kept the decoded state would save the first part.
- On 600 nodes, 6,000 starts at once are all admitted, at about 500 a second.

## Later: status requests, and the real roles at full size

Every status request formatted all nodes and looked each channel up ten times. Now a channel's status has only its mergers and the ingests, a page of nodes formats only that page, metrics format no node, and one ordered pass judges all channels.
At 600 nodes and 2,000 channels, in one run each at a load average of 113, the medians fell from 44 to 23 ms for a channel, and from 32 to 9 ms for a page of nodes. `GET /v1/cluster` only fell from 40 to 38 ms: most of its time is writing, parsing and again
writing 270 kB of JSON. At full size it still takes 0.12 s on a busy machine. Caching it would have helped the benchmark's sequential calls, but not a dashboard that asks every 1.5 s.

`simulate_scale` reaches 20,000 channels on 2,000 nodes if the coordinator's code is charged only after the starts; charged, it admitted 400 a second, at half a minute of real time each. On a busy machine:

| | Result |
| --- | --- |
| Active coordinator without changes, two runs | 0.50 and 0.52 cores |
| Failover until every node has a session | **4.4 s**, against 1.7 s with real coordinators on an idle machine. Loading the entries was charged about 1 s, and the registrations 2 s |
| The same without a model of the store's renewal thread | 5.2 s, because the standbys deposed each other while they loaded |
| Control bytes per start, 1,000 channels | 24,988 at 100 nodes, and 27,187 at 2,000; 26,358 with 20,000 channels |

A third of the registrations' time is two passes over all nodes for each: the search for its name, and a processor's list of lost mergers. Indexes for those, and a standby that keeps decoded entries, are the next steps.
