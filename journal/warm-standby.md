# Cold replay or a warm standby

**Problem.** A new video lease first decodes the group of pictures so far. Late in a 2 s group that is up to 60 frames
before the first result.

## The standby

With `leases.video_standby`, the leader offers each video track to a second processor, which receives decode-only input.
On a failure the leader logs the grant and sends the undecided frames.

- It decodes up to the **watermark**, not up to the newest frame as a planned move's successor does. A frame that it has
  decoded cannot be processed there any more, and the undecided frames are the ones that a failure leaves unprocessed.
- Every grant releases it, so its epoch is always above the current one. The next standby starts 1 s later.
- It reserves the track's full cost, so that it cannot refuse its promotion.

## Measured

The video processor is killed about 55 frames into a 2 s group; the stage takes 150 ms. Each cell has three runs.

Longest viewer gap in the simulator, one channel, in ms:

| Workload | Cold replay | Standby |
| --- | --- | --- |
| Decoding 10 µs per frame | 164, 177, 152 | 163, 176, 152 |
| Decoding 2.5 ms | 300, 314, 292 | 165, 176, 154 |
| Decoding 2.5 ms, killed early in the group | 172, 183, 162 | 166, 176, 153 |
| Decoding 2.5 ms, 150 ms of CPU per frame on 8 simulated cores (as in `cpu_bound`) | 306, 313, 291 | 171, 176, 154 |
| Decoding 8 ms | 604, 616, 600 | 171, 176, 160 |

Real processes, alternating, on a shared 32-core machine, with no violation and no fallback:

| Workload | Figure | Cold replay | Standby |
| --- | --- | --- | --- |
| 1 channel, decoding 2.5 ms; load average 67 to 82 | Recovery, ms | 478, 345, 372 | 154, 165, 170 |
| | Video processor cores | 0.040, 0.041, 0.040 | 0.098, 0.095, 0.103 |
| 20 channels, decoding 10 µs; load average 110 to 150 | Recovery, ms | 210, 166, 220 | 183, 165, 222 |
| | Video processor cores | 0.065, 0.087, 0.074 | 0.104, 0.106, 0.093 |

The first cold run with 20 channels also had a 2.5 s gap, with acknowledgements delayed by up to 3.4 s at p99. The
mergers' CPU time varied more with the machine's load than with the standby.

Six real runs with 150 ms of CPU per frame compare nothing. At load average 105 the video processors got 0.3 to 1.3 of
the 4.5 cores that they need, and both variants failed with `late_resume` and 20 to 23% fallback.

## What it costs elsewhere

A standby holds capacity that another track may need after a failure, and nothing preempts it. Simulator seeds 1 to 1,000
had no violation with either setting. In those where only processors fail, the share of bundles with a fallback was:

| Processor capacity | Cold replay | Standby |
| --- | --- | --- |
| Ample | 0.73% | 0.78% |
| Only the headroom that admission requires | 1.44% | 2.23% |

## Decision

Cold replay stays the default. With cheap decoding the standby gains nothing, and at 2.5 ms per frame cold replay is
within the 500 ms target. The switch is for sources whose group takes over 300 ms to decode, on a pool with twice the
capacity. It applies to all channels that a merger leads; selecting the most-watched ones was not built.

## Idle processors that seemed overloaded

Under the address sanitizer, four runs of cluster tests were refused their first channel for "sustained high pressure" on idle video processors. The first
was wrongly put down to a busy machine, and the spare programs' start-up, at 0.14 s of CPU time, was not the cause either. A spare program made every load
report read the status file of each process in the session, which under CTest has hundreds. Each parent is now read once.
