# The ingest's cost per unit

## Problem

An ingest handles 80 units per second and channel, each on its own TCP segment, and answers each commit. Under
`perf`, with 125 channels at 2.5 Mbit/s on one ingest (10,000 units/s), 79% of its time was in the kernel and
1% in the checksum. Sending acknowledgements was the largest part (37% in one profile, 19% in another), ahead
of reading units (16% and 24%). User-space work was not worth tuning.

All runs below used that load, alternately, with the logs on tmpfs. The 32-core machine had a load average of
77 to 119 from other work, so the CPU figures are noisy and the latencies are not reported.

## Options

| Option | Ingest cores without | Ingest cores with |
| --- | --- | --- |
| Run the event loop at most once per millisecond (`batch_interval_ms = 1`) | 0.191, 0.184, 0.186 | 0.180, 0.182, 0.172 |
| One acknowledgement per 50 ms (`ack_batching_utilization = 0`) | 0.254, 0.228, 0.254 | 0.163, 0.213, 0.178 |

Batching the loop gains little here, because the system calls are per publisher and a publisher has at most one
unit per millisecond. On a contended machine the loop is also batched involuntarily, which hides part of the gain.

Holding acknowledgements for 5 ms, which would fit a 10 ms latency target, was not built: a channel's units
are 12.5 ms apart on average, so it could merge only a minority of them.

## Decision

Acknowledge at once, and batch to 50 ms only while the loop is at least 60% busy. An idle ingest keeps the
lowest acknowledgement latency; a busy one saves roughly a quarter of its time when it needs it. Units are
forwarded at once in both modes, so viewers see no difference.
