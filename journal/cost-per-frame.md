# Paying per frame, not per packet

**Problem.** With eight led channels per merger, little batches by itself. One channel-second took 1,400 data segments and 110
commits, although only 30 commits release a bundle. The target was 2.5 times the channels per core of 92903f1. **It is missed:
the gain is 1.6 times on one machine. On separate ones it is [1.24 times](stuttering-nodes.md#a-third-series-with-fewer-wake-ups).**

**Method.** `scenarios/sparse_layout.toml` in its own network namespace, with the logs on tmpfs, on a shared machine at a load of
7 to 15. Segments come from `/proc/net`, and include 250 between edges and viewers. CPU time and wake-ups come from each thread's
`schedstat`. All are per channel-second. **Each row is one run**, so a difference below 10% may be noise.

## Each change

The first table had 8 video and 12 audio processors.

| Cumulative | Channels per core | Segments | Mergers, ms | Audio processors, ms | Added p50, ms | Ack p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 92903f1 | 18.4 | 1,825 | 31.4 | 14.3 | 3.6 | 8 |
| One commit per frame | 20.5 | 1,514 | 26.7 | 13.7 | 3.1 | 40 |
| Audio in batches | 28.2 | 975 | 22.6 | 5.0 | 2.2 | 39 |

- **One commit per frame.** A unit waits for the next commit that releases a bundle, for at most 35 ms (37.5 ms in the runs of
  this layout). It costs later acknowledgements, and more units to resend after a leader's failure.
- **Audio in batches.** A merger sends the audio of all its channels at the same instants, every 35 ms, so one write carries many
  tracks. A packet waits only if its results will still precede the fastest recent video by 30 ms. Fast video stages leave no such
  lead, and gain nothing. Less of the lead remains to hide an audio failover; that cost was not measured.
- **The commit thread sleeps only when records wait.** This was expected to halve its wake-ups, but they fell only from 112 to 107.

## Not adopted: longer batch intervals

In a profile after the first two changes, going to sleep and waking others took a third of a merger's time. This table has the
scenario as it is, with 3 video and 6 audio processors. The last three rows batch from a utilization of 3% instead of 10%.

| Batch interval of merger, ingest and processor, ms | Channels per core | Merger loop wake-ups | Added p50 / p99, ms | Ack p99, ms |
| --- | --- | --- | --- | --- |
| 92903f1 | 21.0 | 214 | 3.3 / 4.7 | 3 |
| All three changes; 0.5, 0.5, 0.5 (the default) | 29.8 | 232 | 2.6 / 4.1 | 39 |
| 1, 1, 1 | 38.5 | 117 | 6.0 / 9.2 | 42 |
| 1.5, 1, 1 | 41.4 | 79 | 7.6 / 10.8 | 44 |
| 2, 2, 2 | 46.2 | 60 | 10.9 / 15.0 | 45 |

A frame passes a merger's loop five times, so only about 1 ms fits a rise of 3 ms in the median. Lanes add another pass, and the
bundled stages were not measured, so the default is unchanged.

## Busy mergers gain little

Half of `all_channels`, cut to 20 s and without faults: 1,000 channels on three mergers. Their commits were batched already, and
their time goes to cache misses.

| Version | Merger loop, ms | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- |
| 92903f1, two runs | 2.7, 2.6 | 11.0, 10.6 | 33, 56 |
| All three changes | 2.5 | 10.2 | 21 |
| Not adopted: also 1.1 ms between iterations of mergers and ingests | 2.7 | 16.2 | 39 |
| Not adopted: also a channel's tick together with its audio batch | 2.3 | 12.2 | 33 |

## On an otherwise idle machine

`sparse_layout` with its logs on disk, alternately, on 32 cores of a shared host:

| Version | Channels per core | Added p50, ms |
| --- | --- | --- |
| 92903f1 | 16.0, 17.5, 15.8 | 8.2, 4.8, 5.1 |
| All three changes (bc02601) | 21.5, 23.4, 24.3 | 5.8, 4.5, 4.4 |
| Not adopted: also 1 ms between iterations of mergers and ingests | 24.9, 27.2, 26.9 | 6.5, 5.6, 5.6 |

## On separate machines

333 channels on two-core virtual machines with user-space tunnels, at 14bd547, one run each. The smaller layouts ran side by side on two
halves of the machines, with one merger failure and only the verifying viewers.

| Ingests, mergers and processors | Version | Channels per core | Mergers, cores | Added p50 / p99 / p99.9, ms | Outcome |
| --- | --- | --- | --- | --- | --- |
| 81, of which 41 mergers | Default | 26.5 | 8.8 | 18 / 45 / 84 | |
| | Batch intervals of 1 to 1.2 ms | 28.4 | 8.3 | 22 / 56 / 99 | Not adopted: 7% for 3.6 ms |
| 39, of which 20 mergers | 92903f1 | 40.5 | 5.0 | 35 / 86 / 155 | Its machines paused more |
| | Default | 41.5 | 5.2 | 24 / 68 / 140 | |
| 20, of which 10 mergers | 92903f1 | 55.8 | 4.0 | 67 / 481 / 1,019 | The merger's failure ended 54 shows |
| | Default | 57.8 | 4.0 | 83 / 361 / 804 | The merger's failure caused 40 suspensions |

So the gain nearly vanishes here, and both versions need between 20 and 39 machines. A merger costs about 0.15 cores whatever it
carries, plus 7 ms per channel-second. The first part is wake-ups, which only longer batch intervals reduce. The second is mostly bytes:
a frame crosses the network eight times, or ten with a duplicate, and none of the changes removes a crossing. At 20 machines each merger
sends and receives over 1 Gbit/s through its tunnel. Halving the machines would need fewer bytes, such as a third replica without payloads.

A wrong guess: heartbeats on idle links were expected to be half of all messages in the largest layout. The simulator counts 91 of 1,230
messages per channel-second at the mergers, so one connection for each pair of mergers was not built.

## The disk

`steady` has a p99 of 8 ms in some series and of 70 to 1,000 ms in others. **The slow series come from the host's virtual disk.**

| Experiment | Result |
| --- | --- |
| `steady` on a contended host, whose virtual CPUs waited 12 to 880 s per round; three runs each of 92903f1 and bc02601 | p99 of 159 to 1,034 ms in all six. A separate process that synced 4 KiB every 5 ms stalled 20 to 103 times for 20 to 80 ms, in bursts, while the writes stayed at 515 MiB/s |
| `steady` on a quiet host, whose virtual CPUs waited 0.3 s; three runs | p99 of 8.0 to 8.4 ms |
| The same without the benchmark's log audit, which reads all 515 MiB/s back | 7.8 to 8.0 ms, so the audit is not the cause |
| A plain writer of the same rate and syncs, without Tracksplit, on a quiet host | p99 of 0.7 to 4 ms per commit, with 0.8 GB or 8 GB of files |
| The same right after writing and deleting 24 GB | 0.8 to 1.0 ms, so discards of an earlier run are not the cause |

All three mergers share that disk, so a stall reaches every quorum; on separate disks a commit takes the faster follower. The contended
series ran after `peak_churn` and the quiet one did not, so only the last experiment separates the host from the order.
Neither the syncs nor the bytes were cut further: results are half of the bytes and [cannot be recomputed](processed-payloads.md).

Longer batch intervals are in f7c7fc5 and 217c93b. They were not adopted, because one dense run had a worse median delay.

## Fewer wake-ups

The layout here has 56 channels on 7 mergers, 2 ingests, 3 video and 5 audio processors, with the logs on disk, on six cores of a machine at a
load of 35 to 85. The earlier counts used tmpfs, which hid the largest share: **the commit thread took 40% of a merger's time**. A commit costs
four or five context switches whatever its size, and a merger with 24 replicas made about 500 a second, of 11 kB each.

| Cumulative; one run each | Commit thread: ms; wake-ups | Merger loop: ms; wake-ups | Pure acknowledgements between mergers | Channels per core | Added p50, ms |
| --- | --- | --- | --- | --- | --- |
| 92903f1 | 13.8; 326 | 24.0; 229 | 135 | 16.3 | 5.3 |
| f78fa40 | 12.6; 291 | 17.8; 235 | 57 | 21.8 | 4.1 |
| Not adopted: a reply takes the connection of its append | 12.6; 281 | 17.5; 236 | 20 | 22.2 | 4.4 |
| Small commits every 4 ms | 6.1; 123 | 15.9; 230 | 21 | 27.1 | 5.1 |
| Lightly loaded loops batch for 1 ms | 5.9; 123 | 12.3; 127 | 22 | 31.3 | 7.4 |

- **Small commits** are those below 128 KiB, so a busy merger and a repair keep the interval of 1 ms. A change of term or vote suspends the longer
  interval for 100 ms, because an election needs several syncs in a row.
- **Batching** began at a utilization of 10%, which is about where these mergers are, and 0.5 ms saved nothing. With `r` events per second and an interval
  `t`, a loop that finds no event after its sleep wakes twice, so the sleep pays only if `r * t > 1`. That is now the condition for the longer interval.
- **The defaults are 5 ms and 0.75 ms.** A frame passes one commit but about eight loops, so the commit interval saves more per millisecond of delay.
- **Replies on the append's connection** removed 37 segments, but gained 2% of CPU time, which is within the noise. The changed order of messages also made
  `FullPoolTest.CatchesUpOnTheBacklogOfAllChannelsWithoutFallback/WholeTracks` fail. That test fails for 12 of 40 seeds without the change and for 13 with it.
  In the one seed examined, tracks moved between saturated processors until they missed their deadline. Halving the backlog's burst did not help. **That defect remains.**
- Overwriting a file instead of filling a new one, and `RWF_DSYNC` instead of `fdatasync`, both left 3.9 context switches per commit on this file system.

Alternately, with the defaults. In the first round other work saturated the cores, so that all versions batched by themselves.

| Version | Channels per core | Wake-ups of a merger's two threads | Added p50, ms | Ack p99, ms |
| --- | --- | --- | --- | --- |
| 92903f1 | 22.4, 18.0, 17.5 | 213, 484, 508 | 24.8, 6.8, 5.8 | 91, 14, 12 |
| f78fa40 | 23.8, 23.4, 23.3 | 231, 438, 406 | 18.2, 5.8, 7.3 | 163, 57, 46 |
| Both changes (b9ee5c2) | 25.4, 29.2, 28.5 | 233, 260, 260 | 11.7, 7.4, 7.5 | 51, 43, 43 |

The delay with the bundled stages was not measured. For failovers, 16 channels ran on five mergers, of which the busiest was paused twelve times. The
versions ran side by side, twice, at a load of about 100:

| Version | Median gap, ms | Longest gap of the run, ms |
| --- | --- | --- |
| 92903f1 | 134, 167 | 179, 383 |
| f78fa40 | 129, 147 | 174, 900 |
| Both changes | 130, 153 | 216, 931 |

The two gaps of 900 ms were not traced.

The rest of a merger's profile is flat: sends take a sixth, and no function of ours takes 1%. The third that is still to be cut would need fewer events, such as audio
that travels with its frame from the ingest, or a third replica that is written in batches. The second would give up the commit on the faster follower.
