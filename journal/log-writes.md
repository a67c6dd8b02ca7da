# How the log is written

## Problem

A merger with 250 replicas logs 171 MB/s, and an acknowledgement needs a sync on two of three mergers within
10 ms. The whole cluster may spend 5 cores on that load, so three logs that cost 0.3 cores each would matter.

All figures: `log_benchmark --duration-s 4 --retention-s 3`, three at once on one virtio disk, per log, with other
work on the machine (load 10 to 14 on 32 cores). The variants of the first table ran alternately, three times each.

## Options

| Variant | Disk threads, cores | Write + sync, ms | Latency p99, ms |
| --- | --- | --- | --- |
| `O_DIRECT`, recycled segments (kept) | 0.124, 0.101, 0.139 | 0.33, 0.24, 0.36 | 2.83, 1.85, 2.60 |
| `O_DIRECT`, freshly allocated segments | 0.180, 0.171, 0.166 | 0.55, 0.44, 0.48 | 3.80, 2.33, 4.12 |
| buffered, recycled | 0.225, 0.240, 0.229 | 0.41, 0.48, 0.45 | 2.35, 2.29, 2.56 |
| buffered, freshly allocated | 0.269, 0.225, 0.258 | 0.70, 0.63, 0.68 | 2.91, 2.78, 2.78 |
| `O_DIRECT`, recycled, no huge pages | 0.124, 0.152, 0.124 | 0.33, 0.44, 0.34 | 2.10, 2.31, 2.08 |

Direct writes halve the CPU time, and recycling saves 30% of the CPU time and a third of the commit time. The
tail latency does not separate the variants. The buffered variant differs only in the `O_DIRECT` flag in
`BatchWriter::commit_batches`. Its one advantage is that recent entries are in the page cache (`log-reads.md`).

A wrong guess: huge pages were meant to make pinning a batch cheaper. The difference is within the noise. They stay
because a restart, which touches 64 MiB of new buffers, took 0.68 to 0.81 s with them and 1.07 to 1.50 s without.

## Pacing

One run each:

| `min_commit_interval` | Syncs/s | Disk threads, cores | Latency p50 / p99, ms |
| --- | --- | --- | --- |
| 0 | 2,644 | 0.255 | 0.86 / 2.98 |
| 1 ms (kept) | 911 | 0.122 | 1.25 / 2.94 |
| 2 ms | 480 | 0.079 | 1.86 / 3.94 |
| 4 ms | 252 | 0.063 | 3.26 / 7.37 |

The first millisecond saves 0.13 cores for 0.4 ms; the second saves 0.04 for 0.6 ms.

A comparison of 1, 2 and 4 ms in the `steady` scenario was inconclusive: other work took the machine to a load of
25 to 69, and the acknowledgement p99 of the 1 ms setting alone ranged from 13 to 109 ms.

## Roofline

The table fits about 80 µs per commit plus 0.04 cores for the bytes. In a profile of the commit thread, context
switches, virtio notifications and interrupt handling take 63% and the checksum 6%: a commit is two device round
trips (the device has no FUA) and a sleep, so only fewer commits make it cheaper. The event loop spends 0.04 cores
on 102,500 entries/s and 171 MB/s, and 0.10 cores on 410,000 small entries/s: about 0.23 µs per entry plus a copy at
about 10 GB/s. The copy into the aligned batch is the only one.

In a profile of one merger under `steady`, the commit thread used 0.18 cores and segment maintenance 0.007, beside
0.91 for the event loop. The log's own functions and its mutex were about 3% of the merger's samples, and all copies
in user space 2.4%.
