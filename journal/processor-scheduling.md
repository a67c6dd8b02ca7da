# Scheduling synthetic work on a processor

## Problem

A channel makes 330 results per second, most of them audio packets with 1 to 5 µs of work. Whatever a processor
spends around that work counts against channels per core. The goal was 2 µs per audio unit at 60,000 units/s.

The roofline in user space is below 1 µs: two checksums of 160 bytes, a hash lookup, two allocations and two messages.
The first profile of `steady` showed 10 µs per audio unit and 68 µs per video frame, and its largest entries after the
work itself were `finish_task_switch` and the wake-up path. In this virtual machine a sleep and its wake-up cost tens
of microseconds, so the number of wake-ups is the limit. A naive pool has four per batch: input, work thread,
completion, end of the delay.

## Method

`ninja processor_load` builds a driver that feeds one processor with 32 work threads over three loopback links, one
send every 333 µs, and prints the processor's CPU time per unit less `cpu_us`.

| Workload | Arguments |
| --- | --- |
| Audio, 60,000/s | none |
| Audio, 18,750/s | `--tracks 375` |
| Video, 1,890/s | `--tracks 63 --unit-interval-us 33333 --payload-size 10400 --cpu-us 50 --delay-us 150000` |

Variants ran alternately, three times each; cells give the range. The 32-core machine had a load average of 35 to 42
from other work, so compare only within one table.

## Options

Present in every variant, and not measured separately: one hand-over per loop iteration, waking only as many threads as
the queued cost needs (the most recently idle first), and no wake-up for a finished task whose delay ends after the
loop's next timer.

| Variant | Audio 60,000/s | Audio 18,750/s | Video | Added delay p50, audio 18,750/s |
| --- | --- | --- | --- | --- |
| Exact timers, all work on threads | 8.4–9.7 µs | 16.8–19.2 µs | 123–138 µs | 0.4 ms |
| Delays end on a 1 ms grid | 6.1–6.5 | 13.6–15.3 | 105–117 | 0.9–1.0 |
| **and short tasks run on the loop** | 4.9–5.4 | 10.2–11.4 | 75–87 | 0.9–1.0 |
| and a 2 ms grid | 4.1–5.6 | 8.1–9.0 | 61–71 | 1.5 |

Pacing the whole loop (`batch_interval_ms`, with a 100 µs grid), in a later series:

| Variant | Audio 60,000/s | Audio 18,750/s | Video | Added delay p50, audio 18,750/s |
| --- | --- | --- | --- | --- |
| No pacing | 3.5–4.4 µs | 8.4–9.5 µs | 62–73 µs | 0.8–0.9 ms |
| 1 ms pacing | 3.1–3.7 | 5.4–7.0 | 39–53 | 1.5–1.7 |
| 2 ms pacing | 2.9–3.1 | 4.7–5.3 | 34–38 | 2.5–2.8 |
| 2 ms pacing, all work on threads | 4.0–4.4 | 5.4–6.9 | 44–51 | 2.3–2.6 |

No gain beyond the noise, at 60,000/s against 3.2–4.0 µs: prefetching tasks before their completion (3.5–4.1 µs) and
mimalloc (3.3–4.0 µs). Neither was kept.

The goal of 2 µs was missed in every variant on this machine. A comparison of the variants in a whole cluster under
`steady` gave no usable figure: the load average rose to 100, and most runs fell seconds behind.

## Decision

The 1 ms grid and short tasks on the loop are the default. The second departs from the rule that stage work never runs
on an event loop. That rule protects heartbeats and other tracks, so the exception is bounded: tasks of at most 200 µs,
1 ms per iteration, and only while the loop is under 60% busy and nothing waits for a thread. Its price is the tail when
the loop is descheduled: at 60,000/s, p99 was 6.9–11.5 ms against 2.3–3.7 ms in the first series, and 1.6–2.7 ms against
1.5–5.2 ms in a repeat. `inline_budget_us = 0` turns it off.

Pacing trades delay for CPU time, and each stage pays that delay on input and on output. It is a setting of every role's
loop, not of the thread pool.

Running a task during its own delay, instead of before it, would hide the batching wait at no cost. It was rejected: a
real stage has no such slack, so the gain would exist only in the benchmark.

## Spending `cpu_us`

A loop until a wall-clock deadline does less work when the thread is descheduled, and a calibrated iteration count drifts
with the clock frequency. The stage computes in short steps, reads the vDSO clock after each, and does not count
a step that took over 10 µs. The overshoot of one unit is deducted from the next.

## Fairness

Two queues, live and replay, need a rule against starvation and do nothing about a live track's backlog. One queue
ordered by a virtual clock per track covers both: each task advances its track's clock by its cost at twice the reserved
rate. `SyntheticStage.ReplaysAndBacklogsYieldToALiveTrack` checks that a live frame returns within 4 ms while other
tracks have 250 ms of work queued on the only core.
