# From 18 to 600 machines

**Question.** What breaks on the way to 600 nodes, 2,000 channels and 3 million viewers? [Scaling](../docs/scaling.md) has
the method and the figures. The runs at 1 Mbit/s on 18 and 100 nodes used commit 3cdb99a; those on the 600 machines and the
flash crowd used 4658c54. Later commits were not measured. Steal time reached 27% on single machines.

## Every run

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

## What broke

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
The window of 12 connects 49 of the 246 mergers to each of the 60 processors, with a heartbeat every 50 ms. Not fixed.

**600 nodes: the loss of an edge exceeds 1 s.** In both runs the longest gap appeared within 5 s of an edge's power loss.
Probably the next edge redirects the viewer to the dead root of the channel's tree, or subscribes to it. Not fixed.

**600 nodes: several silent nodes at once.** With 30 nodes stopped, 64 of 72 shards saw at most 1.41 s. Six saw 3.2 to 3.4 s
and two 6.4 to 6.6 s. Those are the sums of three and four consecutive idle timeouts of `ReconnectingConnection`: 400, 800,
1,600 and 3,200 ms plus jitter. It doubles the timeout even when the next server is a different one, and it remembers only
the last failed address, so it can follow a redirect back to a dead edge. This is inferred from the figures and the code,
not from a trace. The client now keeps a timeout count and a failure time per address; the run has not been repeated.

The partition of the same nodes did more harm, with fallbacks. It may have reached the machines seconds apart, which is why
the second run stopped the processes at one instant instead. It was not analysed further.
