# Figures of release 0.1.0 and of 005cad2, run by run

These figures are for a whole cluster on one machine; Scaling has those on separate machines. No run
below had a promise violation or a fallback.

## Failures

Commit `005cad2` and release 0.1.0 ran alternately, three times each, with `--seed 9041` and the [method](#method) below. The
virtual cores waited for the host 21, 9 and 97 s in the runs of `005cad2`, and 130, 2 and 3 s in those of 0.1.0.

| Scenario | Code | Longest gap, ms | Added delay p99.9, ms | p99, ms | p50, ms | Channels per core |
| --- | --- | --- | --- | --- | --- | --- |
| `silent_nodes` | `005cad2` | 153, 188, 149 | 61, 69, 69 | 15, 13, 12 | 7.2, 6.9, 6.9 | 24, 25, 25 |
| | 0.1.0 | 625, 617, 633 | 440, 435, 417 | 152, 143, 116 | 6.4, 6.1, 6.2 | 28, 30, 30 |
| `peak_churn` | `005cad2` | 293, 289, 304 | 37, 57, 60 | 18, 22, **34** (limit 25) | 8.6, 8.2, 9.9 | 26, 27, 25 |
| | 0.1.0 | 326, 377, 413 | 116, 82, 34 | 23, 14, 14 | 9.9, 7.4, 7.5 | 27, 30, 29 |

Channels per core include the cost of duplicates. These scenarios missed their limits when they were last run:

| Scenario | Limit | Measured |
| --- | --- | --- |
| `silent_video`; `silent_video_full` | Gap of 300; 350 ms | 312, 461, 829; 393, 393, 1,090, with both running at once and CPU steal in the last |
| `packed_processors` | Added p99 of 150 ms | 184 to 205 |
| `all_channels` | Added p50 of 20 ms | 32 to 36 |
| `browser_fanout` | 1,500 viewers per core | 1,136 to 1,204 |
| `capacity_loss` | No gap above 2 s | The newest channels stall for 15 s before they end |

## Release 0.1.0

The rest of this page was measured on `f3bff71`, the code of 0.1.0.

| Figure | Scenario | Target | Three runs | Verdict |
| --- | --- | --- | --- | --- |
| Added delay p99 under churn | `peak_churn` | 25 ms | 16, 34, 16 | Met in 2 of 3 |
| Added delay p99.9 under churn | `peak_churn` | 250 ms | 138, 55, 149 | Met |
| Longest gap under churn | `peak_churn` | 600 ms | 360, 337, 329 | Met |
| Gap after a processor's SIGKILL | `peak_churn` | 300 ms | 229, 233, 221 | Met |
| Gap after a merger's SIGKILL | `peak_churn` | 300 ms | 294, 302, 329 | **Missed** in 2 of 3 |
| Added delay p99, no faults | `steady` | 15 ms | 8.1, 8.3, 7.9 | Met |
| Acknowledgement p99, on two disks | `steady` | 10 ms | 6.3, 6.4, 6.1 | Met |
| Channels per core | `steady` | 50 | 66, 70, 69 | Met |
| Viewers per core at a p99 of 40 ms | `fanout` | 5,000 | 2,446, 2,544, 2,577 | **Missed** |
| Viewers per core with 350 ms of coalescing | `fanout_coalesced` | 13,000 | 16,031, 16,944, 16,426 | Met |
| Median added delay with 2,000 channels | `all_channels` | 20 ms | 51, 19.9, 14 | Met in 2 of 3 |

## Method

Each run is `tracksplit bench scenarios/NAME.toml --seed N` (Benchmarking) on an otherwise idle virtual
machine with 32 AMD EPYC cores, over loopback, with all logs on one disk. The tag `baseline` and commit `f3bff71` ran
alternately, three times each, on seeds not used before, each with its own load generator. On loopback a sender also pays
for the receiver's TCP input.

The host is shared. In the three rounds of about five minutes, the virtual cores waited for it 231, 131 and 13 s in all, and
100, 22 and 21 s during the baseline's. Three more runs of `all_channels`, with waits under 3 s, had medians of 13, 12 and 13 ms.

## Against the baseline

| Scenario | Commit | Added delay p50, ms | p99, ms | p99.9, ms | Longest gap, ms | Channels per core |
| --- | --- | --- | --- | --- | --- | --- |
| `peak_churn` | `baseline` | 9.8, 9.0, 8.2 | 40, 35, 34 | 163, 123, 66 | 509, 473, 480 | 21, 20, 20 |
| | 0.1.0 | 8.4, 9.5, 8.1 | 16, 34, 16 | 138, 55, 149 | 360, 337, 329 | 27, 26, 27 |
| `steady` | `baseline` | 3.7, 3.9, 3.8 | 5.8, 6.7, 6.0 | 8.6, 8.8, 7.4 | 73, 80, 71 | 52, 48, 52 |
| | 0.1.0 | 6.0, 5.7, 5.8 | 8.1, 8.3, 7.9 | 9.4, 11, 9.2 | 86, 81, 90 | 66, 70, 69 |
| `mixed` (not tuned on) | `baseline` | 4.2, 4.6, 4.2 | 6.8, 8.8, 7.6 | 9.6, 17, 13 | 111, 120, 125 | 20, 17, 19 |
| | 0.1.0 | 5.6, 5.4, 5.4 | 8.3, 7.9, 7.8 | 13, 16, 11 | 137, 120, 120 | 28, 30, 29 |
| `all_channels` | `baseline` | 33, 25, 28 | 73, 65, 58 | 163, 147, 157 | 341, 318, 354 | 109, 97, 107 |
| | 0.1.0 | 51, 20, 14 | 163, 65, 54 | 307, 156, 170 | 460, 347, 384 | 187, 165, 162 |

| Scenario | Commit | Added delay p99, ms | Join p99, ms | Viewers per core |
| --- | --- | --- | --- | --- |
| `fanout` | `baseline` | 37, 39, 34 | 40, 40, 33 | 2,184, 2,088, 2,213 |
| | 0.1.0 | 32, 29, 28 | 23, 21, 22 | 2,446, 2,544, 2,577 |
| `fanout_coalesced` | 0.1.0 | 348, 346, 346 | 11, 11, 11 | 16,031, 16,944, 16,426 |

- A channel costs a quarter to a third less CPU than at the baseline, for up to 2 ms more median delay.
- The p99.9 under churn has not measurably changed.
- In `all_channels` the baseline admits only 1,258 to 1,371 of the 2,000 channels.

## Delay through faults



![Added delay](peak_churn.svg)

This is a further `peak_churn` run, on another machine of the same kind. Channels and viewers start in the first 9 s. Each
failure is a spike of one or two intervals, and the p99 is somewhat higher while replicas are rebuilt.

## Cost by load

| Load | Channels per core | Viewers per edge core |
| --- | --- | --- |
| `steady` with 25 channels and 100 viewers, cut to 20 s | 18, 22, 20 | 1,173, 1,470, 1,273 |
| `steady`: 250 channels, 1,000 viewers | 66, 70, 69 | 1,654, 1,710, 1,706 |
| `all_channels`: 2,000 channels at 100 kbit/s, 8,000 viewers | 187, 165, 162 | 2,381, 2,414, 2,553 |

Cost per channel falls with load: the coordinators and etcd take 0.3 to 0.4 cores at any size, and a larger batch shares
each sync and wake-up. Stages, HLS and Security have the cost of real media and TLS.

## Distance from the roofline

The rooflines are estimates from the measured cost of system calls and copies. Stage work is left out.

| Role | Roofline | Measured | Ratio | Where the rest goes |
| --- | --- | --- | --- | --- |
| Merger, per channel on three replicas | 1 ms/s | 7.6 ms/s | 8 | [Cache misses, wake-ups and syncs](merger-cpu.md) |
| Ingest, per channel | 0.75 ms/s for 80 acknowledgements | 2.1 ms/s | 3 | [Reading units](ingest-cost.md) |
| Audio processor, per unit | 1 µs | 7 µs | 7 | [Wake-ups](processor-scheduling.md) |
| Video processor, per frame | 20 µs to receive and send 10 kB | 55 µs | 3 | Wake-ups |
| Edge, per frame and viewer | 9.6 µs for one `send` | 13 µs | 1.4 | [The TCP stack](edge-send-path.md) |

One write per frame allows at most about 3,500 viewers per core here. Two frames per write reach 6,000 on one channel, but
add 33 ms, for a p99 of 43 ms.

## The load generator

| Scenario | Generator cores | Its lag p99, ms |
| --- | --- | --- |
| `steady` | 1.3 | 0.7, 0.6, 0.6 |
| `peak_churn` | 5.6 | 1.9, 4.3, 4.0 |
| `all_channels` | 7.2 | 19, 6.6, 3.5 |
| `fanout` | 8.9 | 11, 9.0, 8.4 |
| `fanout_coalesced` | 2.7 | 1.7, 1.8, 1.6 |

The generator delivers the full load in each, but its lag counts as delay. In `fanout` it may account for a third of the p99.

## Peers

Each peer ran alternately with Tracksplit on the same machine and traffic, three times. These series used earlier commits, and
are described with [JetStream](jetstream.md) and [the edge](edge-send-path.md#peers). The viewer figures are
for one channel on one thread.

| Figure | Best peer | Tracksplit | Ratio |
| --- | --- | --- | --- |
| Channels per core, 50 channels, synced | NATS JetStream 2.15, as the log alone: 11 | 31 to 34 | 2.9 |
| Acknowledgement p99 in those runs | 694 to 855 ms | 5 ms | Over 100 |
| Longest gap when a leader is killed or paused | JetStream: 6.7 to 8.8 s | 183 to 453 ms | Over 14 |
| Viewers per core at low latency | SRS 8.0: 2,140 to 2,306, at a p99 of 26 to 34 ms | 3,303 to 3,775, at 16 ms | **1.6, short of 2** |
| Viewers per core with about 350 ms of coalescing | SRS 8.0: 5,070 to 5,308 | 19,393 to 21,715 | 3.8 |

JetStream without syncs reaches 20 channels per core. The last ratio is 2.9 if viewers acknowledge every TCP segment, as SRS's do.

## Thirty minutes of faults

One run of `soak`, on six cores of a busy machine: 199 faults, 4.3 million acknowledged units, no violation, no fallback,
and a longest gap of 857 ms.

| Sum over the role, maximum of each period | Minutes 3 to 6 | Minutes 15 to 18 | Minutes 27 to 30 |
| --- | --- | --- | --- |
| Merger memory, MB | 608 | 640 | 627 |
| Merger disk, MB | 1,392 | 1,376 | 1,440 |
| Merger descriptors | 169 | 171 | 167 |
| Coordinator memory, MB | 217 | 236 | 230 |
| Edge memory, MB | 119 | 115 | 114 |

Ingests and processors stayed within 1 MB.
# Scaling

Tracksplit has carried 2,000 channels at 2.5 Mbit/s on 600 machines while nodes failed, with synthetic stages and 13,000
viewers. A separate run had 3 million viewer connections at 40 kbit/s. No run had both.

| Target at 600 nodes and 2,000 channels | Measured | |
| --- | --- | --- |
| Under failures: no violation, no refusal, fallback at most 0.01% | None of each in 38 million units | Met |
| Longest gap after a single failure at most 1 s | 921 ms | Met |
| Recovery within 2 s when 5% of the nodes fail at once | Longest gap 1,066 ms | Met |
| Added delay p99 at most 100 ms | 78 ms, failures included | Met |
| Channels per core at least 80% of that at 20 nodes | 90% | Met |
| A channel gains 100,000 viewers in 10 s; the others' delay is unchanged | Unchanged on 190 nodes. On 600, the median rose by 2 ms and the tail by up to 135 ms | Met on 190 nodes; see [flash crowd](#flash-crowd) |

## Method

Each node had its own virtual machine: 3 cores for mergers and edges, 2 for ingests and processors, and 2 or 4 for
coordinators. Traffic went through user-space tunnels on the same cores, with round trips of at least 2 ms. Such a network is
slower than a real one, speeds vary between runs, and processors differ by up to a factor of two.

Every channel had 30 frames and 50 packets a second, four languages, and stages of 150 ms and 20 ms that cost 50 µs and 5 µs
per unit. It had four verifying viewers, and on average 2.5 more from a Zipf audience. The channels started over 10 s. Delay
and CPU figures leave out the first 20 s; gaps and checks do not.

The load came from `bench-shard` on further machines, which cannot audit the
mergers' logs. TLS was off and retention was 20 s. `batch_interval_ms` of the four data roles and
`storage.min_commit_interval_ms` were 5. **Each figure is one run**, of commit 3fdd2bd unless stated.
The journal lists every run.

## Continuous replacement

One run each of commit `005cad2`, with default settings, on the same kind of machines. A replaced node goes silent, and an empty
one starts 10 s later. Neither run had a violation.

| Load | Replaced nodes | Added p50 / p99 / p99.9, ms | Longest gap, ms | Fallback |
| --- | --- | --- | --- | --- |
| 100 nodes, 333 channels | 40 in 145 s, a merger every 9 s | 17 / 54 / 97 | 441 | 0 |
| 140 video processors of two cores, 50 channels with 150 ms of CPU per frame | A video processor every 6 s | 655 / 927 / 998 | 573 | 0.18% |

In the second run each frame's work, counted once, is 80% of the cores. With repeated work and the tunnels, the machines were 97% busy.

## Channels

Runs of 45 s at 2.5 Mbit/s, without failures, violations, refusals or fallbacks:

| Nodes | Coordinators, ingests, mergers, video, audio, edges | Channels | Channels per core | Added p50 / p99 / p99.9, ms | Longest gap, ms | Clock error, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 3, 2, 7, 2, 4, 2 | 67 | 37.4 | 28 / 47 / 59 | 133 | 3 |
| 100 | 3, 10, 41, 10, 20, 16 | 333 | 34.8 | 32 / 54 / 68 | 216 | 4 |
| 600 | 3, 60, 246, 60, 125, 106 | 2,000 | 33.6 | 39 / 79 / 132 | 827 | 12 |

Channels per core counts the processes' own CPU time, without edges, stage work, etcd and the tunnels. Each longest gap
occurred in the first 15 s, while channels and viewers started.

| Nodes | Median merger machine | Bottleneck |
| --- | --- | --- |
| 20 | 33% busy, 41,000 TCP segments/s | Packets, not bytes: the merger process takes 0.15 of its machine's 1.0 busy cores, and the tunnel, the kernel and steal time the rest |
| 100 | 37% busy, 46,000 segments/s | The same. A merger's channels use more links, so fewer messages share a write |
| 600 | 39% busy, 46,000 segments/s | The same per node, and probably the slowest machines: steal time reached 42%. The coordinators used 0.16 cores without etcd |

## Failures

The 600-node run lasted 245 s, with one event about every 12 s and then the loss of 30 nodes. The 100-node run had one every
5 s. A stopped node got SIGSTOP for good, so its peers saw only silence.

| Event at 600 nodes | Largest added delay of any frame in the next 5 s, ms |
| --- | --- |
| None | Typically 300 to 430; at most 675 |
| An edge stops; loses power | 932; 733 |
| A merger stops; loses power | 710; 531 |
| An ingest stops; loses power | 760; 573 |
| A video or audio processor stops or loses power | At most 414 |
| A video processor pauses for 4 s | 422 |
| The active coordinator and its etcd member stop | 349 |
| A merger, an edge or a processor joins | At most 373 |
| 30 nodes of one zone stop within 20 ms: 3 ingests, 12 mergers, 10 processors, 5 edges | 1,083 |

| Nodes | Violations, refusals, fallbacks | Added p50 / p99 / p99.9, ms | Longest gap: single failure, ms | 5% at once, ms | Clock error, ms |
| --- | --- | --- | --- | --- | --- |
| 100 | 0, 0, 0 | 35 / 61 / 340 | 721 | 857 | 3 |
| 600 | 0, 0, 0 | 37 / 78 / 166 | 921 | 1,066 | 20 |

The loss of an edge has the least margin. A viewer waits 400 to 450 ms before it leaves a silent edge, and its next edge then
fetches up to one group of pictures per channel.

## Viewers

### Flash crowd

100,000 viewers joined one channel of 40 kbit/s within 10 s, from 36 machines. The other channels ran at 1 Mbit/s. The 106 edges
had `write_interval_ms = 100` and `spread_viewer_count = 1000`. The other channels' added delay was sampled per generator in
intervals of 100 ms:

| Before / while the crowd joins / after, ms | 190 nodes, 332 other channels, edges of 4 cores (66af3ad) | 600 nodes, 1,999 other channels, edges of 3 cores |
| --- | --- | --- |
| Median of the intervals' p50 | 83 / 81 / 80 | 82 / 84 / 83 |
| Median of the intervals' p99 | 143 / 141 / 141 | 142 / 146 / 145 |
| 99th percentile of the intervals' p99 | 183 / 191 / 183 | 153 / 288 / 246 |
| Busiest edge machine | 33% | 70%; steal time up to 50% |
| Join p99; longest gap | 196; 446 | 178; 501 |
| Violations | 0 | **36,256 `missing_unit`** |

In the 600-node run, eight viewers of two channels got no output from their start, 27 s before the crowd, until their cursors
had expired. The probable cause is fixed, but 600 nodes were not run
again. Every channel shares edges with the crowd, so leave the edges spare cores.

### Three million connections

At commit 4658c54, 3,000,080 viewers of 20 channels at 40 kbit/s joined over 25 s. Each of 500 edges had its generator on
loopback, with `write_interval_ms = 250` and without steering or relays.

| Violations, refusals, disconnects | Added p50 / p99 | Join p99 | Longest gap | Edge cores | Clock error |
| --- | --- | --- | --- | --- | --- |
| 0, 0, 10 | 225 / 676 ms | 451 ms | 2,084 ms | 265, or 11,300 viewers each | 137 ms |

## Many nodes on one machine

`tracksplit bench scenarios/many_nodes.toml` runs 300 node processes and 200 channels at 200 kbit/s, with the log audit. It
stops one node of each data role, and then 5% of the nodes. One run of commit f3bff71 with the default settings, on 32 idle
cores, had no violation and no fallback, an added delay p99 of 38 ms and a longest gap of 631 ms. The run needs about 15 cores, and
misses its p99 limit of 100 ms on a busy machine.

`simulate_scale` [covers 1,000 nodes and 10,000 channels](simulated-scale.md).

## What grows with the cluster

- **Channel entries go to every merger, ingest and edge.** Their traffic grows with the rate of channel starts and moves, and a
  new coordinator sends mergers and ingests a snapshot. Neither showed at 2,000 channels. In the simulator, 10,000 simultaneous
  starts on 1,000 nodes cost the coordinator 6 s of CPU and 970 MB.
- **An ingest or edge keeps links to all three mergers of each of its channels,** with a heartbeat every 50 ms when idle.
- **A new channel leader gradually moves its tracks** into its own window of processors.

## Sizing

**This section is extrapolated.** It scales measurements linearly to 2,000 channels of 720p30 at 2.5 Mbit/s with the real stages
and 3 million viewers. Add spare nodes for the failures that the cluster must survive.

| Resource | Basis | Busy | Provision |
| --- | --- | --- | --- |
| Video processors | 0.45 cores reserved per channel; admission fills 90% | 910 cores | 1,010 cores: 64 nodes of 16 |
| Audio processors | 0.27 cores reserved per channel, and 0.03 for each of three more translations | 720 cores | 800 cores: 50 nodes of 16 |
| Mergers | The 600-node run, with one event loop each | 37 cores | 100 nodes of 4 cores |
| Merger disks | About 5.4 Mbit/s of units and results per replica; 60 s of retention | 32 Gbit/s, 240 GB | 40 MB/s and 2.4 GB per merger, before headroom |
| Ingests | The 600-node run | 6 cores, 5.1 Gbit/s | 20 nodes of 2 cores |
| Edges | 2,500 viewers per core on loopback, with one write per frame | 1,200 cores, 7.7 Tbit/s | 250 nodes with 12,000 viewers, 16 cores and 31 Gbit/s each |
| Coordinators | The 600-node run, without etcd | 0.16 cores | 3 nodes of 4 cores |

That is about 490 nodes. The edge row is the least certain: its basis is 19,200 viewers on one machine. With HLS, a CDN
can carry that traffic instead.

### Heavy video

A model that needs 150 ms per frame takes 4.5 cores at 30 frames/s, and runs in lanes. With N lanes,
a channel reserves `frame_rate * (model + N * decoding + renderer)`. Provision that sum divided by 0.9, and at least 1.4
nodes more than the sum.

| Computed for 2,000 channels | Cores per channel | Video pool | Model's share |
| --- | --- | --- | --- |
| Synthetic, 1 ms to decode, 5 lanes | 4.65 | 10,340 cores: 5,170 nodes of 2, or 650 of 16 | 87% |
| 720p, 3 ms to decode, 6 lanes, 10 ms to render | 5.34 | 11,870 cores: 742 nodes of 16 | 76% |

Leaders send each frame once to every processor that runs a lane, so with 6 lanes on small nodes they send 15 Mbit/s more per
channel. Where tunnels or other tenants take more than 5% of a processor's cores, lower `max_node_utilization` by that share.

# Component figures at the same commits

## stages

```sh
tools/media_bench/make_clips.sh CLIPS                                   # from Debian's sample data
tools/media_bench/measure_channels.py CLIPS/720p30.mp4 --channel-count 10
tools/media_bench/measure_stage.py build/release/tracksplit-stage-face_blur video CLIPS/720p30.mp4
```

`measure_channels.py` starts `tracksplit local`. ffmpeg publishes the clip over RTMP to the default pipeline, and a viewer
watches every language. It counts the CPU time of all nodes and stage programs for 26 s, and fails on any fallback or
late output. The clips are handheld footage with a moving portrait and sensor noise, and continuous read speech in 48 kHz
stereo. Each row is one run on a shared AMD EPYC machine with 32 virtual cores.

| Clip | Channels | Channels per core | Video cores per channel (reserved) | Audio stages (reserved) | Nodes |
| --- | --- | --- | --- | --- | --- |
| 360p30, 0.8 Mbit/s | 6 | 1.35 | 0.25 (0.28) | 0.27 (0.27) | 0.22 |
| 720p30, 2.5 Mbit/s | 4 | 1.09 | 0.45 (0.55) | 0.25 (0.27) | 0.22 |
| 1080p60, 6 Mbit/s | 2 | 0.44 | 1.50 (2.01) | 0.28 (0.27) | 0.50 |

"Nodes" is the rest of the cluster, with etcd, divided among these few channels. `face_blur` has no lanes, so 1080p60 needs
video processors of at least three cores. A channel takes up to 115 MB for video at 720p, 100 MB for `transcribe`, and
110 MB for each translation. Each further translation costs 0.03 cores.

The floor of a stage is the time of its library calls alone, on one thread:

| Stage | Floor per unit | Measured in the cluster |
| --- | --- | --- |
| `face_blur` at 720p | Decoding 2.4 to 3.3 ms, encoding 5.8 to 6.7 ms, and the face model | 15.1 ms |
| `denoise`, `translate` | 0.5 ms: encoding AAC | 0.6 to 0.7 ms |
| `transcribe` | 2.2 to 3.3 ms: PocketSphinx's search | 4.0 to 4.8 ms |


## hls

A low-latency viewer of 720p takes 3.2 Mbit/s and 24 requests a second. With TLS over loopback, in three runs on an AMD EPYC:

| Cores of one edge | Requests a second | Handshakes a second |
| --- | --- | --- |
| 1 | 24,000 to 26,300, enough for **1,000 viewers** | 2,200 to 2,900 |
| 8 | 175,000 to 185,000 | 15,200 to 15,900 |

A token in the URL costs 12 to 22%. Each viewer holds three connections, so raise `max_http_connection_count` beyond 5,300 viewers.
`tools/hls_load/measure_scaling.py` measures the table, and `measure_viewers.py` runs scripted viewers.


## player

```sh
tools/player_bench/measure_player.py steady --browser firefox    # or faults, reconnect, network
```

It needs the packages of `packages-test.txt` and `packages-development.txt`. ffmpeg encodes 720p30 at 2.5 Mbit/s with
`-tune zerolatency` for the default pipeline, and a headless browser reads a bar code in each picture. These are the ranges
of three runs over loopback, with four measurements at a time on an otherwise idle 32-core AMD EPYC. Misses are bold.

| Milliseconds | Target | Chromium | Firefox |
| --- | --- | --- | --- |
| Encoder input to picture | 500 | 484 to 499 | 496 to **502** |
| The same with `delay: 'lowest'` | 300 | 298 to **316** | **382 to 385** |
| First picture, the slowest of seven loads | 500 | 373 to 416 | 279 to 314 |
| Longest time without a new picture: language switch | 150 | 40 | 74 |
| The same: edge, channel leader, audio processor or coordinator paused or killed | 150 | 67 | 75 |
| The same: video processor paused or killed | 150 | 33 to **267** | 86 to **200** |
| Delay during these faults | 500 | 476 to **657** | 479 to **726** |

A new video lease first decodes its group of pictures; with one viewer, the track has no duplicate.


The HTTP port uses BBR, because CUBIC cannot carry video at 1% loss. The kernel module `tcp_bbr` must be loaded, as the
packaged units do; otherwise the port keeps the system's default. There is one video rendition, so a path must carry
the channel's whole bitrate.

Three runs of 50 s in Chromium, with 1% loss in each direction. The target is under 1% of the time frozen. The machine was
overloaded, at load averages of 29 to 113, most of all in the first run at 300 ms.

| Transport | Round trip | Delay, s | Time frozen, % |
| --- | --- | --- | --- |
| Frames | 80 ms | 0.74, 0.70, 0.75 | **1.1**, 0, 0 |
| Frames | 300 ms | 2.7, 2.6, 1.8 | **49**, 0, 0 |
| HLS | 80 ms | 10.2, 9.1, 10.7 | 0, **1.2**, 0 |
| HLS | 300 ms | 15.3, 14.2, 11.8 | **38**, 0, **1.7** |

Above a round trip of 75 ms, the player loads whole HLS segments instead of parts.


## security

`tracksplit bench scenarios/tls_cost.toml` carries 60 channels and 1,740 viewers; `--credentials DIR` adds TLS to every
connection. Three alternating pairs of runs, on 18 cores of an AMD EPYC whose other cores were busy:

| | Plaintext | TLS | Cost in each pair |
| --- | --- | --- | --- |
| Channels per core | 23.2 to 26.5 | 18.5 to 20.5 | 20 to 24% |
| Viewers per core | 2,360 to 2,500 | 1,260 to 1,270 | 46 to 50% |
| Added delay, p99 | 19 to 20 ms | 28 to 30 ms | 9 to 10 ms |
| Time to join, p99 | 15 to 28 ms | 40 to 44 ms | 16 to 27 ms |

A handshake takes 0.3 ms of an ingest's event loop. An edge has threads for them.


## storage

`build/release/log_benchmark --duration-s 4 --retention-s 3`, three at once on one virtio disk (ext4, AMD EPYC
virtual machine, other work running). Figures are per log, while segments are recycled. Latency runs from the time
an append is due until the event loop sees its sync.

| Load | MB/s | Entries/s | Latency p50 / p99 | Event loop | Disk threads |
| --- | --- | --- | --- | --- | --- |
| 250 replicas, 10 kB frames | 171 | 102,500 | 1.2-1.3 / 1.9-2.9 ms | 0.04 cores | 0.10-0.14 cores |
| `--replicas 1000 --video-size 400 --audio-size 40` | 60 | 410,000 | 1.3 / 2.6 ms | 0.10 cores | 0.12 cores |

A restart reads about 650 MB/s per log (1.2 to 1.4 s for 840 MiB), so its time grows with retention.


## control-plane

Three coordinators with etcd 3.4.23 on one 32-core machine that was busy with other work (load average above 50).
The 600 nodes were directory clients in one process, whose mergers reported each start at once. Three runs:

| Figure | Range |
| --- | --- |
| 600 nodes register at once | 0.20 to 0.25 s |
| 2,000 channels start at once | 1.4 to 1.8 s |
| One further start, median | 17 to 20 ms |
| SIGKILL of the active coordinator and etcd's leader, until the next start completes | 1.5 to 1.8 s |
| Idle load of the active coordinator, without etcd | 0.06 to 0.08 cores |

`tracksplit bench scenarios/coordinator_faults.toml` starts channels while coordinators are killed, paused, cut
off, erased and rolled back.

## administration
Median response times, including about 10 ms to start the command or `curl`. They are from 20 runs of `hyperfine` against
`tracksplit local` with 20 nodes and no TLS, on 18 cores of an AMD EPYC; the channels had two units a second per source.

| Command, or its API request | 1 channel | 2,000 channels |
| --- | --- | --- |
| `status` | 10 to 13 ms | 23 to 25 ms |
| `channel inspect` | 9 to 13 ms | 24 to 25 ms |
| `channel list` | 10 to 14 ms | 42 to 44 ms |


# fc5012e against release 0.1.0

Three alternating rounds on an idle machine with 32 cores. Scenarios other than `silent_*` ran two or three at a time.

| Round | Code | Scenario | Verdict | Added p50 / p99 / p99.9, ms | Gap, ms | Fallback |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.1.0 | `silent_nodes` | FAIL | 6.32 / 107.52 / 419.84 | 595.35 | 0 |
| 1 | 0.1.0 | `silent_video` | FAIL | 6.08 / 11.36 / 550.4 | 776.61 | 0 |
| 1 | 0.1.0 | `silent_video_full` | FAIL | 5.76 / 10.08 / 394.24 | 813.74 | 0 |
| 1 | fc5012e | `double_failure` | PASS | 6.08 / 9.88 / 48 | 1000.4 | 0 |
| 1 | fc5012e | `merger_churn` | PASS | 10.48 / 24 / 49.28 | 111.94 | 0 |
| 1 | fc5012e | `silent_nodes` | PASS | 6.96 / 12.48 / 69.76 | 156.55 | 0 |
| 1 | fc5012e | `silent_video` | PASS | 6.44 / 10.4 / 13.84 | 129.39 | 0 |
| 1 | fc5012e | `silent_video_full` | PASS | 6.04 / 10.2 / 77.44 | 307.01 | 0 |
| 1 | fc5012e | `slow_disks` | PASS | 6.64 / 12.96 / 27.52 | 1014.5 | 0 |
| 1 | fc5012e | `slow_translation` | PASS | 5.28 / 218.88 / 640 | 1092.5 | 0.0060644 |
| 2 | 0.1.0 | `silent_nodes` | FAIL | 6.04 / 117.12 / 445.44 | 615.16 | 0 |
| 2 | 0.1.0 | `silent_video` | FAIL | 5.92 / 10.4 / 499.2 | 763.05 | 0 |
| 2 | 0.1.0 | `silent_video_full` | FAIL | 5.84 / 10.88 / 576 | 730.28 | 0 |
| 2 | fc5012e | `double_failure` | PASS | 5.84 / 9.24 / 12.32 | 1067.8 | 0 |
| 2 | fc5012e | `merger_churn` | PASS | 9.76 / 20 / 53.76 | 113.5 | 0 |
| 2 | fc5012e | `silent_nodes` | PASS | 7.2 / 13.44 / 71.04 | 157.82 | 0 |
| 2 | fc5012e | `silent_video` | PASS | 6.6 / 10.96 / 24.64 | 270.73 | 0 |
| 2 | fc5012e | `silent_video_full` | PASS | 6.2 / 10.32 / 75.84 | 317.08 | 0 |
| 2 | fc5012e | `slow_disks` | PASS | 6.12 / 11.12 / 32.96 | 1003.6 | 0 |
| 2 | fc5012e | `slow_translation` | PASS | 5.24 / 218.88 / 640 | 1110 | 0.0060525 |
| 3 | 0.1.0 | `silent_nodes` | FAIL | 6.12 / 146.56 / 448 | 664.75 | 0 |
| 3 | 0.1.0 | `silent_video` | FAIL | 6.08 / 11.12 / 458.24 | 790.33 | 0 |
| 3 | 0.1.0 | `silent_video_full` | FAIL | 5.96 / 10.4 / 427.52 | 798.61 | 0 |
| 3 | fc5012e | `double_failure` | PASS | 6.36 / 10.8 / 15.12 | 1034.7 | 0 |
| 3 | fc5012e | `merger_churn` | PASS | 10.32 / 19.44 / 46.08 | 319.47 | 0 |
| 3 | fc5012e | `silent_nodes` | PASS | 7.12 / 14.08 / 73.28 | 189.4 | 0 |
| 3 | fc5012e | `silent_video` | PASS | 6.48 / 10.96 / 22.24 | 223.05 | 0 |
| 3 | fc5012e | `silent_video_full` | PASS | 6.68 / 11.52 / 101.12 | 328.33 | 0 |
| 3 | fc5012e | `slow_disks` | PASS | 7.2 / 12.64 / 23.68 | 1764.6 | 0 |
| 3 | fc5012e | `slow_translation` | PASS | 5.56 / 224 / 640 | 1120 | 0.0060644 |

# 95c0272 against the baseline ff428bd7b662

| Round | Code | Scenario | Verdict | Added p50 / p99 / p99.9, ms | Gap, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | baseline | `peak_churn` | FAIL | 16.48 / 167.68 / 314.88 | 612.63 |
| 1 | baseline | `steady` | FAIL | 3.8 / 209.92 / 243.2 | 132.21 |
| 1 | 95c0272 | `packed_processors` | PASS | 17.52 / 67.2 / 92.16 | 167.47 |
| 1 | 95c0272 | `peak_churn` | FAIL | 8.2 / 37.92 / 87.04 | 293.82 |
| 1 | 95c0272 | `steady` | FAIL | 6.32 / 114.56 / 156.8 | 111.16 |
| 2 | baseline | `peak_churn` | FAIL | 7.28 / 35.52 / 200.96 | 478.63 |
| 2 | baseline | `steady` | FAIL | 3.62 / 243.2 / 286.72 | 137.32 |
| 2 | 95c0272 | `packed_processors` | PASS | 16.96 / 65.28 / 91.52 | 167.48 |
| 2 | 95c0272 | `peak_churn` | FAIL | 8.24 / 25.28 / 65.92 | 292.64 |
| 2 | 95c0272 | `steady` | FAIL | 6.32 / 122.24 / 180.48 | 135.06 |
| 3 | baseline | `peak_churn` | FAIL | 7.6 / 38.24 / 119.68 | 458.32 |
| 3 | baseline | `steady` | FAIL | 3.8 / 256 / 298.24 | 147.51 |
| 3 | 95c0272 | `packed_processors` | PASS | 15.36 / 59.52 / 88.32 | 148.12 |
| 3 | 95c0272 | `peak_churn` | FAIL | 7.76 / 27.68 / 44.48 | 301.46 |
| 3 | 95c0272 | `steady` | FAIL | 5.92 / 128.64 / 158.08 | 125.91 |

# 15c7330 against adf20e1

Three alternating rounds on 32 AMD EPYC cores, one scenario at a time. The virtual cores waited for the host 1 to 5 s per round.
No run had a violation or a fallback. Missed limits are bold.

| Scenario | Code | Verdict | Added p50, ms | p99, ms | p99.9, ms | Longest gap, ms | Channels per core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `silent_nodes` | adf20e1 | FAIL, FAIL, FAIL | 6.4, 6.3, 6.0 | 140.2, 145.9, 112.0 | **450.6, 445.4, 435.2** | **637.3, 608.9, 634.5** | 28.6, 30.1, 30.9 |
| | 15c7330 | PASS, PASS, PASS | 7.1, 7.3, 7.7 | 12.6, 13.2, 16.7 | 62.7, 64.6, 65.9 | 162.7, 157.0, 191.5 | 25.7, 25.1, 23.6 |
| `silent_video` | adf20e1 | FAIL, FAIL, FAIL | 6.4, 6.1, 6.0 | 11.0, 10.6, 10.5 | **340.5, 422.4, 558.1** | **697.0, 789.2, 837.5** | 27.2, 27.7, 29.6 |
| | 15c7330 | PASS, PASS, PASS | 6.4, 6.9, 6.6 | 10.6, 11.4, 11.0 | 18.5, 20.2, 29.8 | 141.6, 282.4, 153.8 | 26.4, 24.8, 26.1 |
| `silent_video_full` | adf20e1 | FAIL, FAIL, FAIL | 6.3, 6.0, 5.9 | 10.5, 11.7, 12.1 | **320.0, 553.0, 563.2** | **724.5, 791.3, 807.0** | 27.2, 29.2, 28.9 |
| | 15c7330 | PASS, PASS, PASS | 6.0, 6.3, 6.2 | 10.0, 10.6, 10.6 | 87.7, 51.2, 72.6 | 330.8, 317.4, 316.6 | 28.6, 26.0, 27.3 |
| `mixed_video` | 15c7330 | PASS, FAIL, PASS | 7.4, 6.9, 7.4 | 98.6, **153.6**, 112.6 | 139.5, 189.4, 137.0 | 166.1, 143.3, 159.8 | 6.2, 6.6, 6.1 |
| `heavy_video` | 15c7330 | PASS, PASS, PASS | 10.6, 9.9, 10.1 | 72.0, 54.7, 47.4 | 203.5, 156.2, 137.6 | 305.7, 211.6, 223.0 | 3.3, 3.8, 3.7 |
| `packed_processors` | 15c7330 | PASS, PASS, PASS | 17.3, 15.8, 15.8 | 65.9, 65.3, 59.2 | 80.0, 87.7, 90.2 | 126.0, 166.3, 141.1 | 9.4, 9.0, 9.2 |
| `stuttering_nodes` | 15c7330 | FAIL, PASS, PASS | 7.2, 7.4, 7.4 | 11.9, 12.2, 12.1 | **44.2**, 14.6, 14.7 | 133.8, 139.2, 137.5 | 29.3, 27.5, 28.2 |

- Stage work took 18.7 of the video processors' 24 cores in `mixed_video`, 18.5 to 18.6 in `heavy_video` and 21.1 in `packed_processors`.
- In the failed run of `mixed_video`, all 414 late frames were in the hop `processing`. In that of `stuttering_nodes`, all 64 were in `commit`.
- The acknowledgement p99 of the two `silent_video` scenarios is 39 to 40 ms, against 7 to 8 ms at adf20e1.

# 6b5d4eb against 92903f1

Three alternating rounds on 32 AMD EPYC cores, with the scenarios back to back in this order. `browser_fanout` used TLS. The virtual
cores waited for the host 78, 207 and 4 s in the rounds of 92903f1, and 112, 34 and 12 s in those of 6b5d4eb. No run had a fallback.

| Scenario | Code | Verdict | Violations | Added p50, ms | p99, ms | p99.9, ms | Longest gap, ms | Channels per core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak_churn` | 92903f1 | FAIL, FAIL, PASS | 0, 0, 0 | 9.1, 10.7, 8.0 | **89.6, 42.9**, 23.7 | 248.3, 190.7, 50.2 | 297.5, 344.8, 330.7 | 28.0, 26.3, 28.9 |
| | 6b5d4eb | FAIL, FAIL, PASS | 0, 0, 0 | 8.6, 9.1, 8.7 | **25.8, 27.7**, 23.4 | 47.7, 52.8, 54.1 | 342.5, 313.1, 270.4 | 28.9, 28.0, 28.2 |
| `steady` | 92903f1 | FAIL, FAIL, FAIL | 0, 0, 0 | 6.4, 7.0, 6.3 | **77.4, 506.9, 145.3** | **125.4, 727.0, 230.4** | 108.6, 628.5, 271.6 | 67.4, 66.2, 74.4 |
| | 6b5d4eb | FAIL, FAIL, FAIL | 0, 0, **336** | 5.9, 6.2, 6.2 | **186.9, 233.0, 1075.2** | **229.1, 325.1, 1505.3** | 271.0, 300.6, 1275.5 | 75.2, 77.4, 76.5 |
| `all_channels` | 92903f1 | FAIL, FAIL, FAIL | 0, **16**, 0 | **65.0, 57.3, 21.4** | 289.3, 606.7, 161.3 | 419.8, 1085.4, 253.4 | 427.3, 744.5, 385.9 | 177.7, 172.7, 165.3 |
| | 6b5d4eb | FAIL, FAIL, FAIL | 0, **2289**, 0 | **41.0, 53.4, 32.0** | 711.7, 560.6, 311.0 | 988.2, 839.7, 473.6 | **1024.5, 1222.4**, 643.4 | 174.7, 176.8, 171.6 |
| `fanout` | 92903f1 | PASS, PASS, PASS | 0, 0, 0 | 18.1, 17.8, 17.6 | 31.4, 30.7, 30.2 | 37.6, 42.9, 35.4 | 67.0, 77.5, 66.0 | 14.9, 15.4, 15.8 |
| | 6b5d4eb | PASS, PASS, PASS | 0, 0, 0 | 20.5, 17.6, 18.6 | 36.3, 29.4, 31.2 | 42.6, 36.5, 40.0 | 76.3, 75.4, 84.4 | 16.1, 18.2, 16.7 |
| `browser_fanout` | 92903f1 | FAIL, FAIL, FAIL | 0, 0, 0 | 23.0, 21.8, 22.7 | **43.8, 42.6, 45.1** | 66.9, 65.6, 69.4 | 103.0, 99.8, 99.4 | 12.1, 12.7, 12.3 |
| | 6b5d4eb | FAIL, FAIL, FAIL | 0, 0, 0 | 25.3, 21.3, 22.2 | **51.2, 40.8, 41.6** | 73.9, 61.4, 62.1 | 130.8, 95.5, 92.0 | 12.6, 14.6, 13.8 |

| Figure | 92903f1 | 6b5d4eb |
| --- | --- | --- |
| `steady`: acknowledgement p99, ms | **72.3, 422.4, 135.7** | **201.0, 230.4, 875.5** |
| `all_channels`: acknowledgement p99, ms | 270.1, 450.6, 155.5 | 670.7, 558.1, 323.8 |
| `all_channels`: gap after the video processor's SIGKILL, ms | 250, 270, 208 | 515, 560, 375 |
| `all_channels`: entries in `failures` | **1, 1**, 0 | **1, 1, 1** |
| `fanout`: viewers per core | 2528, 2601, 2622 | 2409, 2556, 2471 |
| `browser_fanout`: viewers per core | **1147, 1187, 1162** | **1095, 1215, 1171** |
| `browser_fanout`: generator lag p99, ms | 15.0, 14.0, 14.6 | 17.4, 15.2, 15.8 |

- The violations of 6b5d4eb are `needless_suspension` and `wrong_survivor`: it suspended 223 of 250 channels in `steady`, and 1,492 of
  2,000 in `all_channels`. Those of 92903f1 are `stall`.
- The text of the `failures` entries was not recorded, so neither a crashed node nor a lagging log audit is ruled out.
- `peak_churn` wrote 30 to 34 GB, and `steady` then 16 to 19 GB in 35 s. In `steady`, at least 96% of the late frames of 6b5d4eb were in
  the hops `commit` and `input`, with six cores busy. That suggests disk stalls, but the mean write took only 0.2 ms, sync latency was
  not recorded, and `steady` did not run alone.
- In `all_channels`, 80 to 84% of the late frames were in `input`, with 23 cores busy. In `peak_churn`, 93 to 95% were in `processing`.

# 0809dcf against adf20e1

Three alternating rounds on 32 cores, without a violation or a fallback. 0809dcf passed all nine runs, and adf20e1 none.

| Scenario | Longest gap, ms | At adf20e1 | Added p99.9, ms | At adf20e1 |
| --- | --- | --- | --- | --- |
| `silent_nodes` | 169, 176, 161 | 701, 639, 616 | 62, 66, 71 | 696, 433, 445 |
| `silent_video` | 239, 237, 144 | 780, 707, 794 | 52, 21, 21 | 492, 397, 384 |
| `silent_video_full` | 329, 346, 319 | 749, 743, 776 | 83, 99, 55 | 566, 358, 443 |

# df319ce against 92903f1

Three alternating rounds of `all_channels` on 32 cores, which waited 83, 9 and 7 s for the host at 92903f1, and 84, 7 and 14 s at df319ce.

| Figure | 92903f1 | df319ce |
| --- | --- | --- |
| Violations | **59**, 0, 0 | 0, 0, 0 |
| Added p50, ms (limit 20) | **76, 40, 29** | **96, 33, 40** |
| Added p99, ms | 696, 212, 149 | 338, 157, 417 |
| Gap after the video processor's SIGKILL, ms | 269, 258, 235 | 293, 222, 244 |
| Gap after the merger's SIGKILL, ms | 908, 369, 343 | 735, 417, 485 |
| Channels per core | 175, 169, 166 | 177, 173, 173 |

The longer gap and the suspensions of 6b5d4eb are gone. A brief lag had started the ingests' pacing at 32 units in flight, where a merger
needs thousands. All six runs have one entry in `failures`: the log audit lagged by more than the retention, so it could not verify
0.4 to 1.7 million acknowledged units.

# 9251fb1 on two machines

Each cell is the added p50 / p99 / p99.9 and the longest gap, in ms. Bold runs failed their scenario's limits. No run of 9251fb1 had a violation or a suspension.

The first machine had a contended host: its 32 cores waited for 1,035, 761 and 134 s in the three rounds of 376 s. `steady` alternated with 92903f1, which had 219, 91 and 0 violations.

| Scenario | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `steady` at 92903f1 | **25 / 1,183 / 2,099; 1,496** | **9 / 799 / 1,285; 847** | **6 / 88 / 118; 103** |
| `steady` | **22 / 763 / 886; 368** | **9 / 512 / 640; 249** | **7 / 293 / 456; 300** |
| `stuttering_nodes` | **11 / 22 / 29; 145** | 11 / 18 / 22; 135 | 10 / 15 / 18; 143 |
| `mixed_video` | **81 / 520 / 571; 263** | **76 / 417 / 591; 243** | 10 / 87 / 165; 131 |
| `heavy_video` | **53 / 215 / 293; 315** | 37 / 178 / 255; 353 | 14 / 182 / 234; 214 |
| `packed_processors` | **443 / 973 / 1,039; 427**, 0.05% fallback | **170 / 783 / 835; 337** | 19 / 73 / 97; 259 |
| `sentence_languages` | 2 / 13 / 20; 166 | 2 / 13 / 17; 166 | 2 / 12 / 14; 138 |

On the second machine, compilers and other tests ran beside the first round.

| Scenario | Round 1 | Round 2 | Round 3 | Round 4 |
| --- | --- | --- | --- | --- |
| `heavy_video` | **50 / 361 / 428; 350** | 15 / 97 / 211; 317 | 17 / 55 / 142; 205 | 13 / 45 / 135; 238 |
| `packed_processors` | **474 / 1,034 / 1,085; 769**, 0.46% fallback | 26 / 80 / 102; 167 | 28 / 88 / 118; 185 | 20 / 73 / 110; 138 |
| `stuttering_nodes` | 9 / 14 / 16; 144 | 9 / 15 / 17; 137 | 9 / 13 / 15; 129 | |

There, one run of `steady` passed with a p99 of 10 ms, and one of `heavy_video` at 92903f1 had 12 / 96 / 143; 187. So the median of a channel with lanes
is probably 1 to 5 ms above the release's. Such a frame passes two commits, and small commits are now spaced.

# 94450fc4 against 0.4.0, and the summary of the runs against 92903f1

`dense_tls` has 400 channels and 2,000 viewers with TLS. Commit 94450fc4 ran alternately with release 0.4.0, three times each on an otherwise idle machine, without a violation.

| | Channels per core | Added p99, ms | Gbit/s between nodes | Of those, across zones |
| --- | --- | --- | --- | --- |
| 94450fc4 | **46, 49, 50** | 22, 13, 13 | **10.8 to 10.9** | **7.3 to 7.4** |
| 0.4.0 | 34, 39, 40 | 45, 20, 18 | 10.2 to 10.3 | 6.9 |
| Target | 110 | | 7.5 | 3.5 |

With two payload copies, home zones and idle links, three runs on another idle machine had **54, 66 and 68** channels per core, **8.1** Gbit/s between nodes and **3.6 to 3.7** across zones. They did not alternate with 0.4.0.
Mergers take 60% of that CPU time, because each frame wakes them five times.

The alternate runs also measured these:

| | 94450fc4 | 0.4.0 |
| --- | --- | --- |
| `dense_tls`: longest gap, ms | 156, 324, 157 | 173, 154, 170 |
| `triple_failure`: longest gap; added p99, ms | 562, 536, 525; 250, 95, 219 | 1,129, 1,083, 1,148; 40, 45, 50 |
| 1,000 starts at once: slowest admission, s | Under 2 | 10.1, 9.9, 9.9 |
| 1,000 idle nodes register with TLS, s | 2.9, 1.9, 2.0 | At most 512 within 30 s |

The next runs have no TLS. Each commit ran alternately with the earlier release 92903f1, on a contended host.

| Scenario | Commit | Runs passed | Channels per core | Added p50, ms | Added p99, ms | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `peak_churn` | 6b5d4eb | 1 | 28 to 29 | 9 | 23 to **28** (limit 25) | 270 to 343 |
| | 92903f1 | 1 | 26 to 29 | 8 to 11 | 24 to **90** | 298 to 345 |
| `steady` | 9251fb1 | 0 | 71 to 85 | 7 to 22 | **293 to 763** (limit 15) | 249 to 368 |
| | 92903f1 | 0 | 67 to 72 | 6 to 25 | **88 to 1,183** | 103 to 1,496 |
| `all_channels` | df319ce | 0 | 173 to 177 | **33 to 96** (limit 20) | 157 to 417 | 417 to 735 |
| | 92903f1 | 0 | 166 to 175 | **29 to 76** | 149 to 696 | 343 to 908 |
| `fanout` | 6b5d4eb | 3 | 16 to 18 | 18 to 21 | 29 to 36 | 75 to 84 |
| | 92903f1 | 3 | 15 to 16 | 18 | 30 to 31 | 66 to 78 |

- `fanout` serves 2,409 to 2,556 viewers per core, against 2,528 to 2,622 at 92903f1.
- Only 92903f1 had violations: in two runs of `steady` and one of `all_channels`.
- `steady` writes about 500 MB/s to the one disk, and stalls when the host's disk does. On a quiet host, one run had a p99 of 10 ms.
- In every run of `all_channels`, the benchmark's log audit fell behind the retention, and could not verify 0.4 to 1.7 million acknowledged units.

# 6e73ffd3 against 0.4.0

Three alternating rounds, as below. Two of three runs missed the gap limit of 1,000 ms in `zone_loss_small_links` (1,158, 1,155, 898) and in `edge_loss_tls` (2,284, 822, 1,251).

| | 6e73ffd3 | 0.4.0 |
| --- | --- | --- |
| `dense_tls`: channels per core | 67, 61, 57 | 34, 39, 38 |
| `triple_failure`: longest gap, ms | 575, 578, 611 | 1,126, 3,395 with lost units, 1,121 |
| `control_load` at 20,000 channels: six failovers in two runs, s | 1.67 to 1.86 | |

# 6d64564a against 0.4.0

Three alternating rounds on an otherwise idle guest with 32 AMD EPYC cores, with logs on tmpfs. `dense_tls` got its TLS from `--credentials` in both versions. Steal was 3% and 0.3% in the second and third `dense_tls` run of 0.4.0, and otherwise 0.
No run had a fallback or a suspension.

| Scenario | Code | Added p50 / p99 / p99.9, ms | Gap, ms | Channels per core | Mbit/s between nodes; across zones | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `dense_tls` | 0.4.0 | 9.0 / 40.6 / 80 | 198 | 36.3 | 10,235; 6,770 | 0 |
| | | 9.8 / 22.2 / 60 | 174 | 35.1 | 10,248; 6,801 | 0 |
| | | 9.0 / 17.8 / 53 | 174 | 37.5 | 10,273; 7,019 | 0 |
| | 6d64564a | 10.6 / 16.4 / 38 | 152 | 69.0 | 8,126; 3,629 | 0 |
| | | 11.0 / 17.6 / 60 | 321 | 63.3 | 8,115; 3,619 | 0 |
| | | 11.0 / 17.0 / 42 | 158 | 64.4 | 8,129; 3,621 | 0 |
| `triple_failure` | 0.4.0 | 6.3 / 1,792 / 2,724 | 3,402 | 85.6 | 1,765; 1,344 | 99,648 `wrong_pairing`, 840 `missing_unit`, 336 `stall` |
| | | 7.0 / 1,014 / 1,935 | 2,655 | 72.5 | 1,766; 1,349 | 99,556, 840, 315 |
| | | 7.1 / 1,009 / 2,642 | 3,420 | 69.2 | 1,803; 1,387 | 64,824, 564, 189 |
| | 6d64564a | 5.4 / 136 / 433 | 531 | 78.8 | 1,469; 1,070 | 0 |
| | | 5.7 / 138 / 415 | 515 | 73.7 | 1,485; 1,087 | 0 |
| | | 5.5 / 152 / 435 | 533 | 76.4 | 1,479; 1,084 | 0 |
| `zone_loss_small_links` | 6d64564a | 12.4 / 64 / 330 | 605 | 40.2 | 1,192; 418 | 0 |
| | | 14.8 / 61 / 256 | 555 | 38.9 | 1,198; 412 | 0 |
| `browsers_on_one_core`, 2,225 viewers | 6d64564a | 38.9 / **94** / 120 | 132 | | | 0 |
| The same, 2,263 viewers | | 38.6 / **92** / 111 | 132 | | | 0 |

Earlier commits admitted 1,900 to 2,340 browsers on such a core, at a p99 of 62 to 124 ms. Without TLS and at the small load of `triple_failure`, a channel costs as much CPU time as in 0.4.0.

# c1937e0c: starts, coordinators and recording

The same kind of guest, in three rounds. No run had a violation.

| Scenario | Steal | Slowest admission, ms | Added p50 / p99 / p99.9, ms | Gap, ms |
| --- | --- | --- | --- | --- |
| `start_burst` | 0 | 1,500 | 29 / 48 / 88 | 126 |
| | 23% | **6,614** | 83 / 188 / 435 | 299 |
| | 0 | 1,648 | 29 / 46 / 86 | 137 |
| `start_burst_after_ends` | 0 | 1,527 | 27 / 49 / 71 | 124 |
| | 18% | **6,964** | 59 / 233 / 428 | 237 |
| | 0 | 1,945 | 28 / 49 / 84 | 119 |

`tools/control_load/measure.py --step-s 6` ran with 600 nodes, 2,000 channels and four threads, and once with 2,000 nodes, 20,000 channels and six threads. Calls are median / p99 in ms, of 165 to 500 calls, and 36 to 307 in the large run.

| | Run 1 | Run 2 | Run 3 | 20,000 channels |
| --- | --- | --- | --- | --- |
| Steal | 0.3% | 0 | 0 | 2.4% |
| Registration, s | 0.7 | 0.6 | 0.5 | 4.7 |
| The first channels; the last 1,000, s | 2.0; 1.1 | 2.0; 0.9 | 2.0; 0.8 | 39.6; 1.7 |
| No change: cores of the active one, its etcd, a standby | 0.15, 0.07, 0.08 | 0.16, 0.07, 0.08 | 0.12, 0.05, 0.07 | 0.48, 0.06, 0.24 |
| PUT a show | 9 / 36 | 9 / 28 | 7 / 18 | 15 / 90 |
| GET a show | 8 / 32 | 10 / 30 | 6 / 21 | 13 / 70 |
| A page of channels | 14 / 36 | 14 / 36 | 10 / 20 | 21 / 98 |
| A channel | 21 / 49.7 | 21 / 43 | 16 / 33 | 41 / 110 |
| Events | 7 / 27 | 6 / 30 | 4 / 20 | 9 / 60 |
| A page of nodes | 12 / 31 | 13 / 34 | 9 / 22 | 36 / 125 |
| All nodes | 26 / 47 | 28 / **50.3** | 18 / 31 | 154 / 211 |
| The cluster | 30 / **53** | 27 / **59** | 21 / 37 | 163 / 221 |
| Dashboard: median; slowest of five, ms | 566; 614 | 470; 578 | 389; 549 | |
| A stop; a revocation: slowest of ten, ms | | | | 167; 184 |
| Three failovers: first session; a new channel is live, s | | | | 1.37, 1.48, 1.35; **2.48, 2.48, 2.35** |

The failover was 1.67 to 1.86 s at 6e73ffd3, without steal. The standbys have since changed how they read etcd. One run cannot separate that from the steal, and the difference was not traced.

[Recording](../docs/integrating/recording.md#measurements) has the runs with 500 channels. Their added p50 was 6.9, 7.2 and 6.8 ms without recording, and 8.0, 11.9 and 6.9 ms with it. The steal covers each whole command, including the decoding of
all recordings after the measurement, so it is not known how much of it fell into the measured 20 s.
