# One hop less: the early release

## Problem

On separate machines, Tracksplit is about as fast as a bare chain of its eight hops: publisher, ingest, leader, processor, leader, follower, leader, edge, viewer. Only fewer hops can shorten that.

## Options

| Option | Saves | Cost | Verdict |
| --- | --- | --- | --- |
| The holder merges and feeds the edge | The hop from the holder to the leader; one crossing of a zone for edges in the holder's zone | The holder decodes and applies all 410 entries a second, which it now only stores. An edge has two sources | Not built. A channel's edges are in its leader's zone, so it would add crossings |
| **The leader sends the bundle early, and the holder tells the edge when it has synced** | The same hop | Two small messages for each bundle and subscription, and a wake-up at the leader's own sync | Built |
| Release on receipt instead of on sync | The sync, about 1 ms on a good disk, but no hop | After a power loss of both holders, their logs lack released decisions, and nothing tells them. The units are then decided again, under epochs that viewers may have seen | Not built. It fails `total_power_loss` by construction, so it could never be the default |

An entry of the leader's term is committed as soon as the leader and a follower that forms a quorum with it have synced it. Nobody needs to know that. The leader sends its parts after its own sync, and
names those followers; each of them copies its acknowledgement to the edge. The leader's commit still follows, so the two paths race, and an edge that cannot reach the holder loses nothing.
[`standby.pml`](../models/README.md#standbys-and-the-early-release) checks the rule.

## Measurements

Simulated: 12 channels, 3 edges, 24 viewer groups, and 2 to 4 ms on every link. Added delay in ms, as the range of three seeds. It was not measured on separate machines.

| | p50 | p99 | p99.9 | Merger cores | Edge cores |
| --- | --- | --- | --- | --- | --- |
| Three copies | 25.4 | 29.3 to 29.4 | 30.4 to 30.7 | 0.42 | 0.039 |
| Two copies | 25.9 | 29.9 to 30.1 | 31.2 to 31.4 | 0.355 | 0.039 |
| Two copies, early release | 22.7 to 22.9 | 26.6 to 26.7 | 27.7 to 28.0 | 0.38 | 0.057 |
| With `--noise`: three copies | 26.2 to 26.4 | 70 to 80 | 117 to 136 | 0.445 | 0.041 |
| Two copies | 26.7 to 26.9 | 69 to 84 | 95 to 138 | 0.385 | 0.041 |
| Two copies, early release | 23.5 to 23.7 | 63 to 80 | 97 to 132 | 0.415 | 0.058 |

It gains exactly one hop. The tail under noise is within the spread of the seeds. With every subscription early, mergers need 8% more CPU time, and edges with so few viewers 45% more. The cost is
that of two or three further viewers, so the default applies it from 20 viewers of a subscription on.

A frame now takes seven hops. The sixth would be the ingest's direct path to the processor.
