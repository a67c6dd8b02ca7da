# The control plane at 1,000 nodes, in the simulator

**Question.** Does the cost per node stay flat from 100 nodes and 1,000 channels to 1,000 nodes and 10,000
channels (70,000 leases), and does an event move only what it must?

**Method.** `simulate_scale`, seed 1, one run per figure. All roles are the production code. Of the nodes, 3 are
coordinators, 3% ingests, 20% mergers, 20% video processors, 12% edges and the rest audio processors. Each source
sends 2 units a second of under 50 bytes, and there are no viewers, so data traffic is not representative. The
metadata store is in memory with a 2 ms round trip. The large cluster ran one group of `--events` per process,
about 10 minutes and over 4 GB each.

"Control" is every frame to or from a coordinator, heartbeats included. Coordinator time is real thread CPU time
on a busy machine, summed over all three. It has no system calls, but it includes the simulator's copy of each
byte sent, and its caches are cold because a thousand other hosts share the thread. A first attempt used wall
time, and read 0.41 cores instead of 0.25 when idle.

## Traffic and coordinator time

| Step | Control messages / node / s, 100 → 1,000 nodes | Control bytes / node / s | Coordinator cores |
| --- | --- | --- | --- |
| No fault | 9.7 → 10.0 | 85 → 88 | 0.009 → 0.25 |
| Kill an audio processor (8 s) | 9.5 → 10.0 | 89 → 93 | 0.014 → 0.24 |
| Kill a merger (8 s) | 13.7 → 12.1 | 3,072 → 2,267 | 0.010 → 0.14 |
| Kill the active coordinator (8 s) | 17.5 → 51.9 | 7,074 → 52,742 | 0.014 → 0.57 |
| Kill 5% of the nodes in one zone (8 s) | 12.8 → 34.4 | 2,796 → 29,852 | 0.015 → 0.29 |

Heartbeats on all links rise from 215 to 422 per node and second. With these unit rates most links are idle.

Starting all nodes at once takes 0.3 simulated seconds at both sizes. Starting all channels at once takes 0.1 s
and 0.5 s, but callbacks take no simulated time: the coordinator spent 0.1 s of CPU on 1,000 starts and 5.7 to
6.1 s on 10,000, and exchanged 14 MB and 970 MB. That is the lower bound in real time.

## Moves against the minimum, at 1,000 nodes

The minimum is what the node held, or for a new node its fair share. No step caused a fallback, and no publisher
failed or lost a unit.

| Event | Tracks moved / minimum | Replicas moved / minimum | Leaders moved / minimum |
| --- | --- | --- | --- |
| Kill a video processor | 56 / 54 | 0 | 0 |
| Kill an audio processor | 133 / 133 | 0 | 0 |
| Drain a video, an audio processor | 51 / 51, 142 / 142 | 0 | 0 |
| Add a video, an audio processor (first 8 s) | 38 / 50, 126 / 134 | 0 | 0 |
| Kill a merger | 286 / 0 | 148 / 148 | 50 / 50 |
| Drain a merger (done in 0.7 s) | 359 / 0 | 149 / 149 | 50 / 50 |
| Add a merger (first 20 s) | 0 | 16 / 149 | 0 / 49 |
| Kill an ingest; the active coordinator | 0 | 0 | 0 |
| Kill 50 nodes in one zone | 7,711 / 3,058 | 2,086 / 2,086 | 700 / 700 |

## What is not flat or minimal

- **Channel entries go to every merger, ingest and edge.** A burst of starts or moves therefore costs nodes times
  channels: ten times the cluster took about 60 times the CPU to start. A new coordinator also sends each of those
  nodes a whole snapshot, 420 MB in total; that step took 4.5 s of CPU against 2.0 s when idle. Sending mergers
  only their own channels, and ingests and edges only the names that they ask for, would remove the product; it is
  not built, because mergers also serve the directory while no coordinator is reachable. A real coordinator would
  be busy for seconds in these two steps, which the simulator does not model.
- **A new leader moves most of its channel's tracks.** It regrants every track anyway, and it prefers the previous
  holder only if that processor is in its own window. This keeps connections bounded at the price of the moves.
- **A new merger fills slowly:** rebalancing waits 10 s, then moved 16 replicas in the next 10 s.

## Sending less instead of subscribing

Most of the bytes above were repetition, not breadth: a new coordinator sent whole snapshots, and every change of an entry
repeated its configuration to all ingests. A coordinator now sends a node that holds the version at which it took over only the
entries changed since, and a configuration only when it is new to the node. One run each at 1,000 nodes and 10,000 channels, on a
saturated machine:

| Step | Control traffic, before and after | Coordinator cores |
| --- | --- | --- |
| Kill the active coordinator (8 s) | 586 MB, 20 MB; an idle 8 s take 20 MB | 1.18, 0.53 |
| Start all channels (8.8 s) | 1,779 MB, 1,171 MB | 1.95, 1.71 |

Each change acts on one row. Entries still go to every merger, ingest and edge, so a start costs 117 kB of control traffic at this
size. That matters only when thousands start at once. In return any edge can serve any channel, and any ingest can resume it, while
all coordinators are down; subscriptions by name would need a second lookup path for that.
