# Storing processed payloads or recomputing them

**Problem.** The log holds each source unit and each stage's result. Results could in principle be recomputed from the
sources, and they are over half of the bytes.

## What omitting them saves

The commit "Experiment: omit processed payloads from the write-ahead log" strips the payloads of decisions on their way
to the store, and the next commit reverts it. Followers still receive them, and nothing recomputes them, so the figures
are an upper bound on the saving in storage.

30 channels at 2.5 Mbit/s on three mergers, no faults. Both variants ran at the same time, three times, on a shared
32-core machine at load average 105.

| | Stored | Omitted |
| --- | --- | --- |
| Growth of the three logs in 15 s, MiB (in 16 MiB segments) | 912, 912, 912 | 432, 432, 432 |
| Merger cores | 0.337, 0.336, 0.359 | 0.338, 0.324, 0.354 |
| Acknowledgement p50, ms | 29, 23, 18 | 21, 29, 21 |
| Acknowledgement p99, ms | 2,109, 172, 253 | 193, 294, 387 |

It saves 53% of the disk bytes and at most 4% of the mergers' CPU time, part of which the experiment spends again on
copying the entries. The latencies show the machine's load. A first series alternated the variants instead, and was
useless: one variant alone ranged from 0.46 to 0.99 cores.

## One history does not hold

A new leader, a lagging replica and a viewer with an old cursor all read decisions from disk, and must get the bytes that
other viewers have already received. With the experiment, 21 of the first 42 simulator seeds report `wrong_content`. That
shows how often these reads happen; recomputation would have to serve each of them exactly.

A synthetic result depends on its epoch. The log records the epoch, so that alone could be repeated. A real encoder's
result cannot. Encoding the same 120 frames (`testsrc2`, 360p) with `ffmpeg` and the video stage's x264 settings gave:

| Second encoding | Identical packets among the last 60 |
| --- | --- |
| Same input and settings, 2 slice threads (the default); three repeats | 0, 0, 0 |
| Same input and settings, 1 thread | 60 |
| 1 thread, starting at frame 60 | 0 |

Even a single-threaded encoder must therefore restart from the first frame of its lease, which retention has usually
removed. With the stored checksum a mismatch would be detected, but the viewer would get a hole or another version.

## Decision

Payloads stay on disk. Omitting them gives wrong answers, so it has no switch.
