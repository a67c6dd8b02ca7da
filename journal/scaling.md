# From 18 to 600 machines

**Question.** What breaks on the way to 600 nodes, 2,000 channels and 3 million viewers? [Scaling](../docs/operating/scaling.md) has
the method and the current figures. There were two series of runs.

## First series

The runs at 1 Mbit/s on 18 and 100 nodes used commit 3cdb99a; those on the 600 machines and the
flash crowd used 4658c54. Steal time reached 27% on single machines.

### Every run

| Nodes | Run | Result |
| --- | --- | --- |
| 18 | Four runs at 2.5 Mbit/s | See [separate machines](separate-machines.md) |
| 18 | 32 channels | Passed |
| 100 | 330 channels | Passed |
| 100 | Failures; then viewers | Both void: the shards missed their start time, and the first run's faults hit the second |
| 95 | 480,000 viewers on 60 edges | No violation, but a reconnect storm: 50,502 disconnects, gaps up to 14 s, 475,801 viewers at most |
| 100 | Failures | Passed; gap 958 ms for single failures, 1,008 ms for 5 nodes at once |
| 600 | 2,000 channels | Void: the shards missed their start time |
| 600 | 2,000 channels | Passed |
| 600 | Single failures, 120 s | **Failed**: wrong seed, see below. Added p99 71 ms, gap 1,284 ms, no fallback |
| 600 | 30 nodes of one zone partitioned | **Failed**: wrong seed, and 396 `late_resume`. Gap 6,851 ms, fallback 0.016% |
| 600 | Single failures, 75 s | No violation. Added p99 114 ms, gap 1,144 ms |
| 600 | 30 nodes of one zone stopped | **Failed**: 12 `late_resume`. Gap 6,639 ms, no fallback |
| 535 | 3 million viewers on 500 edges | No violation; gap 2,084 ms while they joined |
| 600 | Flash crowd | Void: the shards missed their start time |
| 103 | Flash crowd | Passed |

**Wrong seed.** The nodes kept the previous scenario's `bench-config` output, and the synthetic results depend on its seed.
The checker therefore reported `bad_checksum` and `undecodable_frame` from each track's first unit on. With the matching
seed there were none. The repeat of the single failures was shorter for lack of time, and its faults were closer together.

### What broke

**18 nodes: packets.** A merger that led six channels exchanged about 30,000 TCP segments a second and kept 60% of its
two-core machine busy. A batch interval of 5 ms, together with 1 Mbit/s, raised channels per core from 19 to 32 and the
median added delay from 20 to 29 ms. The two changes were not measured apart.

**100 nodes: less batching.** At the same eight channels per merger, segments rose from about 24,000 to 42,000 a second,
because each merger uses at least 12 processors per pool. The 600-node cluster got three cores per merger for that reason.
A smaller window was not tried.

**100 nodes: a reconnect storm.** With `write_interval_ms = 250`, writes were 266 ms apart and the client's idle timeout was
400 ms. Six of 60 edges had gaps of 5 to 14 s. The edge's own benchmark showed the same storm, and edges now tell viewers
their write interval. With that change, and 6,000 instead of 8,000 viewers per edge, 3 million viewers had 10 disconnects.

**600 nodes: idle links.** With no channel, a video processor's machine handled 10,000 segments a second and was 28% busy.
The window of 12 connects 49 of the 246 mergers to each of the 60 processors, with a heartbeat every 50 ms.

**600 nodes: the loss of an edge exceeds 1 s.** In both runs the longest gap appeared within 5 s of an edge's power loss.
Probably the next edge redirects the viewer to the dead root of the channel's tree, or subscribes to it.

**600 nodes: several silent nodes at once.** With 30 nodes stopped, 64 of 72 shards saw at most 1.41 s. Six saw 3.2 to 3.4 s
and two 6.4 to 6.6 s. Those are the sums of three and four consecutive idle timeouts of `ReconnectingConnection`: 400, 800,
1,600 and 3,200 ms plus jitter. It doubles the timeout even when the next server is a different one, and it remembers only
the last failed address, so it can follow a redirect back to a dead edge. This is inferred from the figures and the code,
not from a trace. The client now keeps a timeout count and a failure time per address.

The partition of the same nodes did more harm, with fallbacks. It may have reached the machines seconds apart, which is why
the second run stopped the processes at one instant instead. It was not analysed further.

## Second series

### Silent edges

`simulate_scale --nodes 600 --channels 600 --unit-interval-ms 100 --viewers-per-channel 6 --network-delay-ms 5 --events silent`
reproduced both misses in minutes. The per-address timeout had removed the 6.6 s, but not the sum of timeouts:

1. The viewer leaves its silent edge after 400 to 450 ms.
2. Its next edge redirects it to the dead root, which the directory lists for 2.5 s. It declines, and stays there.
3. That edge subscribes through its ancestors to the dead root, and gives up after 300 to 350 ms.
4. Each further silent edge in the viewer's list costs another 400 to 450 ms.

Three changes followed. A new feed **races** its parent against the leader. A viewer **hedges** an unanswered request after 200 ms.
After a failure, viewers **gather** on the channel's second edge. Longest gap in ms, seeds 1 to 3:

| Version | One edge loses power | 5% of the nodes, in one zone |
| --- | --- | --- |
| Before | 878, 886, 880 | 1,758, 1,750, 1,312 |
| All three | 522, 506, 509 | 757, 1,243, 674 |
| Without the race | 836, 855, 845 | 1,284, 863, 1,289 |
| Without hedging | 522, 506, 509 | 992, 1,319, 889 |
| Without gathering | 581, 582, 585 | 728, 791, 589 |

The last four rows include the narrower window below and other changes of that hour. With the three changes alone the gaps were
491 to 508 and 671 to 710 ms, and on seeds 11 to 13 of a later commit 507 to 531 and 979 to 1,134 ms.

The race is most of the gain. Gathering is **worse** in the zone loss, probably because the second edge may be dead too. It stays
because it is faster for the common single failure, and because otherwise a dead edge's viewers start a feed on every edge that
they try, each with a subscription at the leader.

| Not built | Why |
| --- | --- |
| The viewer lists its unreachable edges | It changes the public request. One reserved value of `redirect_count` is enough, and old edges treat it as "serve me" |
| An edge probes the root before it redirects | Steady joins would keep links between all edges open |
| Hedged publishers | Each attempt fences the earlier ones. A publisher still pays 400 to 450 ms per silent ingest |

### A narrower window

With 246 mergers, the window of 12 gave each video processor 49 links. It is now 6 for both pools at that ratio. One run each on
the same 100 machines at 1 Mbit/s:

| Window | Segments/s: audio, video, merger | Added p50 / p99, ms | Channels per core |
| --- | --- | --- | --- |
| 12 | 25,300, 14,300, 40,800 | 32 / 55 | 34.6 |
| 6 | 19,200, 12,300, 38,100 | 30 / 51 | 34.1 |

It saves packets, but no CPU time in the processes. A window of 4 would leave no spare processor for four translations.

### Every run

A launch script now wrote each node's configuration from the scenario, emptied its directory and refused a start time that was
too near, so no run was void. Mergers had three cores; from 100 nodes on, so had edges and generators. The 270-node cluster
had one core per data node. No run had a fallback.

| Nodes | Commit | Mbit/s | Run | Violations | Added p99, ms | Longest gap, ms | Channels per core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | b7593f6 with the changes above | 1 | No faults | 0 | 56 | 208 | 37.2 |
| 20 | The same | 2.5 | No faults | 0 | 62 | 92 | 37.0 |
| 20 | The same | 1 | Single failures | 0 | 63 | 524 | 38.4 |
| 100 | The same, but a window of 12 | 1 | No faults | 0 | 55 | 440 | 34.6 |
| 100 | As at 20 nodes | 1 | No faults | 0 | 51 | 219 | 34.1 |
| 100 | The same | 1 | Single failures, 5% loss | 0 | 69 | 671 | 35.2 |
| 100 | The same | 1 | Crowd of 15,000 | 0 | 150 | 678 | 34.1 |
| 100 | The same | 2.5 | No faults | 0 | 63 | 211 | 33.6 |
| 270 | Shortly before b3e4ee1, with a client trace | 0.2 | 150 channels; single failures, 5% loss | 0 | 42 | 555; 705 | 13.4 |
| 100 | 3fdd2bd | 2.5 | No faults | 0 | 54 | 216 | 34.8 |
| 100 | 3fdd2bd | 2.5 | Single failures, 5% loss | 0 | 61 | 721; 857 | 34.5 |
| 600 | 3fdd2bd | 2.5 | No faults | 0 | 79 | 827 | 33.6 |
| 600 | 3fdd2bd | 2.5 | Single failures, 5% loss | 0 | 78 | 921; 1,066 | 33.8 |
| 600 | 3fdd2bd | 1 | Crowd of 100,000 | **36,256** | 255 | 501 | 34.1 |
| 20 | 3fdd2bd | 2.5 | No faults | 0 | 47 | 133 | 37.4 |
| 190 | 66af3ad | 1 | Crowd of 100,000 | 0 | 198 | 446 | 34.9 |

- **The bitrate hardly matters.** The first series assumed that 2.5 Mbit/s was too much above 18 nodes. It costs about 1% more CPU
  than 1 Mbit/s; the earlier gain came from the batch interval.
- **The p99 under failures fell from 114 to 78 ms, but not through one fix.** The machines had more cores, events were 12 s apart
  instead of 8, and the run was longer. The fault-free p99 is unchanged at 79 ms, at 2.5 times the bitrate.
- **The 5% loss was a SIGSTOP.** The first series' partition of those nodes, which also caused fallbacks, was not repeated.
- **Starting is rough at 600 nodes.** While 5,000 viewers joined within 2 s, gaps reached 827 and 889 ms; the fault-free run had 136
  disconnects. Above 256 machines this network delays the first packet between two of them, which may be the cause.
- All 597 nodes registered within 0.7 s of the coordinator's election.

On one machine, `many_nodes` had an added p99 of 188 and 129 ms (limit 100) and gaps of 748 and 855 ms. Before the three changes
it had 273 ms, and gaps of 1,180 ms for the edge and 1,312 ms for the zone. That run's log audit is void: its fault shim came from a
later commit with another memory layout, so every acknowledgement counted as `under_replicated_ack`.

### An edge that cannot hear the leader

In the 600-node flash crowd, the verifying viewers of two channels were not accepted for 31.5 and 31.9 s after their channels
started. By then bundle 0 had expired, so all their units counted as missing. The publishers were acknowledged throughout.

Only a leader announces itself. An edge that reached both followers but not the leader therefore knew of no leader, did not
consider itself cut off, and sent heartbeats for as long as the path was broken. Tests reproduce that hang, and two like it: a new
leader that the edge cannot hear, and an edge that reaches one follower only. The edge now redirects its viewers after 2 s, or 6 s
in the last case.

That this caused the failure is inferred: 31 s is the sum of five TCP connect retries, presumably in the tunnel, and the logs
do not show failed connects. The repeat had 190 nodes, where the network has no such first-packet delay, so it does not confirm it.

### Left as it is

- **Broadcast channel entries.** At 2,000 channels the starts kept to their 10 s ramp, and the coordinator's failure did not show
  in the delay. Mergers need the whole directory to serve it while no coordinator is reachable.
- **Tracks that move with their leader.** Keeping them would make the new leader dial processors during the failover.
- **`late_resume` in `bench-shard`** still counts any silence over 2 s. That is stricter than `bench`, and it is what bounds the
  recovery from the 5% loss.

## Default settings, TLS, and every role replaced at once

`tools/fleet/full_scale.toml`, scaled down. A node of each data role was replaced every 6 s and a coordinator every 45 s. The crowd
joined at 65 s, and 5% of the nodes, all in one zone, were partitioned at 110 s. Each row is one run. Steal time peaked at 16 to 37% on the
median machine of each role. The 720 machines for the full size were not available.

| Nodes, channels, crowd | Commit | Violations | Added p50 / p99 / p99.9, ms | Gap before the partition; after, ms | Fallback |
| --- | --- | --- | --- | --- | --- |
| 100, 333, 16,000; mergers of two cores, 68% busy | 4e05842 | 0 | 44 / 188 / 530 | 1,401; 1,236 | 0 |
| 300, 1,000, 50,000; mergers of three cores | 5cc1c7d | **139 `stall`** | 47 / 145 / 545 | 922; 2,290 | 0.0005% |

No unit was lost, and the crowd caused no violation. All stalls began 1.5 s after the partition was ordered. The logs show that it took effect in steps:
a merger lost its edges and audio processors at 111.5 s, its video processors at 112.9 s, and the other mergers and its ingests at 113.2 s.
For 1.7 s it therefore had a quorum and input, so no follower replaced it, and nothing reached viewers. No rule covered that, and a
partition that stayed that way would have stalled its channels for good. The simulator blocks single links or isolates whole nodes, so it
had not drawn this case.

A merger now hands its leaderships over when most of its ingests, its edges or one pool are silent while the directory lists them as up
(`Reachability`). A follower in the same state declines, so a real loss of those nodes moves nothing for long. `PartialPartitionTest`
keeps the gap under 600 ms. The 300-node run was not repeated. On 21 separate machines, cutting a merger from its edges
and audio processors, and another from its edges, gave gaps of at most 380 ms, and 656 ms when the second healed. That version left ingests out,
and cutting those stalled for the whole 8 s; the rule for them is tested only in the simulator.

`fleet_churn.toml` on 7b4cf45 had no violation and no fallback: added 17 / 51 / 102 ms, longest gap 377 ms. Gaps of 305 ms also occurred 10 s after the last failure.
`heavy_video.toml` gave 0.04 to 0.07% fallback and a median of 509 ms on 363fdc3, and 0.0033% and 68 ms on 7b4cf45.
