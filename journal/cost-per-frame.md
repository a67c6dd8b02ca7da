# Paying per frame, not per packet

**Problem.** With eight led channels per merger, little batches by itself. One channel-second took 1,400 data segments and 110
commits, although only 30 commits release a bundle. The target was 2.5 times the channels per core of 92903f1. **It is missed:
the gain is 1.4 to 1.5 times.**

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

## The disk

The p99 of 70 to 129 ms in some series of `steady` did not recur in one run, which wrote 515 MB/s at 0.2 ms per write. The cause is
unknown. One guess is untested: the slow series in `figures-by-commit.md` ran right after another scenario, and the file system is
mounted with `discard`. While a run's data was being deleted, a flush took 2 to 3 ms instead of 0.2.

## Not tried

Mergers exchange 59 pure TCP acknowledgements, because an append and its reply take different connections.
