# One channel condition, and durable events

## Problem

`channel inspect` looked for known faults in single snapshots of the mergers, so it found none during a stall on full disks,
a growing delay, a lost uplink or a black picture. The dashboard, its tiles and the alerts each derived a state of their own.
Events lived in one coordinator's memory, and moves in the last 16 entries of each leader.

## Conditions

Leaders and ingests report measurements twice a second, and only the active coordinator judges them. A leader cannot do that
itself: it has no history after an election, and none at all without a quorum. It also cannot tell a silent publisher from an
ingest that holds units back; the ingest's backlog decides that.

Trials on local clusters, polled once a second:

| Fault | Result |
| --- | --- |
| All disks full | `lagging`, then `stalled` with the disks' names, 2.3 s after the last output |
| Two of three mergers paused | `no_quorum` at the next poll, 3.3 s after the last output |
| Mergers limited to 0.03 cores | `lagging` after 4 s, then `stalled` or `falling_behind` |
| Publisher paused | `no_input` after 2.3 s |
| Black RTMP stream | `no_picture` |

What the trials corrected:

- A returning uplink sends a burst, whose backlog was reported as a stall of the mergers. `no_input` now lasts until output resumes.
- A channel that regained its quorum announced `stalled` and `lagging` on its way back. A lesser problem now has to last 2 s.
- A black channel was announced as recovered when its leader changed, because the new one had seen no keyframe yet.
- A full disk's flags clear at each reclaimed segment, so an alert with `for: 5m` would never have fired.

A black picture is recognized from the size of its keyframes' slices, because the merger has no decoder. Bytes at 720p from x264:

| Picture | CAVLC | CABAC |
| --- | --- | --- |
| Black | 2,838 | 385 |
| Colour bars | 4,054 | 1,339 |
| Two words on black | 6,516 | 1,984 |

One limit for both would call a CABAC slate blank, so the detector reads the entropy coding flag. It misses a noisy black picture.

## Events

Events join the transactions with which the coordinator renews its leadership, so they add none: 5,000 refusals become 21 events.
A key holds 32 events, so a new leader reads 625 keys instead of 20,000. Ids follow the clock, because a counter would repeat
after a rollback of etcd, and readers would skip events unknowingly. The problems that were announced are stored too, or a new
leader would repeat them or omit their recovery.

## Cost

Single runs on a machine that other work saturated.

| Measurement | Result |
| --- | --- |
| Share of the mergers' samples in `perf`, 90 channels, with `prometheus::Histogram` | 0.8%, without its lock |
| The same with plain counters, exported through the library | 0.4% |
| All coordinator work in `simulate_scale`, 600 nodes and 2,000 channels, without a fault | 0.11 to 0.13 cores |
| Control traffic there | 1 KB per node and second |
| CPU time of `tracksplit --version`, in 0.1.0 and with libcurl | 11 and 18 ms |

Processors do not report each unit's processing time, so `added_delay` subtracts the channel's lowest recent delay. Unlike the
benchmark's figure, it includes the stages' jitter, and excludes the constant part of the commit and the hops to and from clients.
