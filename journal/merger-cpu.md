# The merger's CPU time

**Problem.** At the baseline, mergers took 2.9 of the 5.6 cores that `steady` needed, and `all_channels` admitted only
1,353 to 1,531 of 2,000 channels because their loops were full.

**Roofline.** A led channel is 410 records per second. At about 1 µs of computation per record on the leader and 0.3 µs
on each follower, and 0.7 MB/s copied five times at 10 GB/s, a channel should cost about 1 ms per second across its three
replicas. The baseline spent 12.

**Profile** (`steady`, one merger): 14% waking other processes after a send, 9% clearing fresh pages, 5% in malloc, and
37% in our code, spread flat over functions that each do little but take a cache miss.

| Change | Why |
| --- | --- |
| mimalloc on huge pages, freed memory kept for 10 s | 256 KiB receive blocks went back to the kernel and were faulted in again |
| Replicate a decision only when a unit or a released bundle needs the commit | Most of a channel's 330 decisions per second release nothing, yet each started an append, a write, a sync and an acknowledgement |
| Visit only tracks with new input; tick followers every 100 ms | Every flush walked all seven tracks |
| A batch interval on busy loops | A peer that sleeps on a timer needs no wake-up, and each system call carries more |
| Prefetch pass over 32 results; raw ring slots; in-order results bypass the reorder map | A result reaches its track through about nine dependent cache misses |

`steady` cut to 18 s on an idle 32-core machine, alternating, three runs each:

| Version | Batch interval | Channels per core | Merger cores | Added delay p99, ms | Ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| Baseline | 0 | 44, 45, 49 | 2.99, 2.92, 2.76 | 7.3, 6.9, 7.5 | 5.6, 5.2, 5.8 |
| Baseline | 1 ms | 60, 59, 61 | 2.19, 2.24, 2.14 | 11.8, 12.2, 12.3 | 10.0, 10.3, 10.3 |
| First three changes, and the other roles' own | 0 | 55, 56, 53 | 2.56, 2.48, 2.64 | 49.3, 5.6, 5.8 | 47.0, 4.2, 4.6 |
| The same | 1 ms | 75, 80, 71 | 1.81, 1.69, 1.92 | 11.9, 11.3, 12.0 | 9.2, 8.6, 9.4 |

Batching alone gains 30%, and the first three changes together take 11 to 17% off the merger. 1 ms leaves no margin to
the 10 ms acknowledgement target, so the default is 0.5 ms. The 49 ms run was the first use of huge pages on that
machine; memory that a guest has never touched is slow to fault in. mimalloc raised a merger's peak memory from 840 to
1,050 MB.

**Huge pages are now off.** That first slow run recurred on each of two more fresh machines (`steady` p99 34 and 153 ms, then
25 ms). Alternating with and without them on an idle machine:

| Huge pages | `steady` added p99, ms | Channels per core | `all_channels` (27 s, no faults) added p50, ms |
| --- | --- | --- | --- |
| Off (ran first) | 7.9, 8.0, 8.1 | 68, 69, 67 | 29, 21, 22 |
| On | 25.1, 8.4, 8.3 | 69, 67, 67 | 20, 21, 55 |

The 29 and 55 ms runs waited 24 and 99 s for the host's CPUs. Huge pages gain about 1% of merger CPU, which is within the
noise: the TLB guess was wrong.

**Each change alone: no measurable gain.** Each variant below is `e2b17e8`, with its default batch interval and no huge
pages, with one change undone; the third change is split into its two parts. `steady` cut to 18 s on an idle 32-core
machine, in three rounds. The unmodified build ran first in each, and the others in varying order. No run had a violation
or a fallback.

| Undone | Merger cores | Mean against unmodified | Channels per core | Added delay p99, ms | Ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| Nothing | 2.15, 2.02, 1.96 | | 62, 67, 69 | 8.5, 8.2, 8.0 | 6.7, 6.4, 6.2 |
| mimalloc (`a1b0be2`) | 1.96, 2.11, 1.98 | -1% | 69, 64, 69 | 8.0, 8.4, 8.2 | 6.2, 6.6, 6.4 |
| Replicating a decision only when needed (`56c2f25`) | 2.00, 2.06, 1.92 | -2% | 69, 67, 72 | 8.0, 8.2, 7.8 | 6.3, 6.4, 6.0 |
| Visiting only tracks with new input (`f9d1f2c`) | 1.93, 2.06, 1.99 | -2% | 71, 66, 68 | 7.9, 8.6, 8.6 | 6.2, 6.9, 6.8 |
| Longer tick intervals (`f9d1f2c`) | 1.91, 2.16, 1.86 | -3% | 71, 62, 73 | 8.0, 9.6, 7.9 | 6.1, 7.8, 6.1 |
| All four | 2.18, 2.23, 2.05 | +6% | 64, 62, 68 | 8.5, 8.8, 8.1 | 6.7, 6.8, 6.3 |

The unmodified build varies by 9% between runs, and every single variant's mean lies within its range, so a gain of a few
percent would not show. Undoing all four cost the most merger CPU in every round, 1 to 11% more than the unmodified build,
which is less than the 11 to 17% above. mimalloc adds about 27 MB to a merger's peak memory of 824 MB.

**A wrong guess: CPU time shows the gain of a cheaper path.** With 700 small channels on three mergers, the prefetch
change left merger CPU at 2.95 to 2.97 cores against 2.95 to 3.06, and only moved the median added delay from 10.3, 10.5
and 13.7 ms to 9.9, 9.5 and 10.0 (machine load 31 to 35). A loop that never waits handles ever smaller batches until it
fills its core, however cheap each message is. The same effect made admission read 95% utilization as overload while the
median delay was 10 ms.

**A failed fix: waiting a third of the busy time** (commit 91b637c). The idea was to hold utilization at 75% and let the
batches grow. On `all_channels` it raised channels per core from 160 to 191, but also the median added delay from 31, 30
and 26 ms to 51, 46 and 48 ms. Most of the cost is per message and does not amortize, so at 85% load a wait of 1.5 ms
forces iterations of 10 ms, on every one of a frame's hops. It is removed; the pressure that a merger reports now passes
90% only when its loop lags.

**Catch-up under saturation.** On a contended machine, replica repair after a merger's death pushed the surviving loops
over the edge and delay grew to 13 s. Catch-up chunks are now spaced out as utilization passes 75%.

## Fewer and overlapped cache misses

With 2,000 channels the loops were still full, and the profile flat. Each pair below ran side by side on halves of the
machine, and then with the halves swapped: 700 small channels on three mergers, a batch interval of 3 ms, machine load 80
to 110.

| Change | Merger cores before | After | Verdict |
| --- | --- | --- | --- |
| Reference counts without atomics | 1.82, 1.84 | 1.91, 1.83 | No gain; dropped |
| Huge pages | 1.77, 1.79 | 1.67, 1.70 | 5%; still off, for the stalls above |
| Encode each entry once; followers keep bytes | 1.79, 1.82 | 1.74, 1.76 | 3%, and 17% less memory |
| Prefetch five pointer levels ahead, for all frequent messages, ticks and flushes | 1.90, 1.75 | 1.61, 1.61 | 12% |
| No wake-up for the leader's own sync unless it is the slower one | 1.54, 1.51 | 1.51, 1.65 | Within the noise |

- Encoding once was expected to gain 18%, its share of the profile. The time only moved to whichever function touched the
  same cold memory next.
- **The earlier prefetch pass had never run.** GCC deletes a call to a function whose only effect is
  `__builtin_prefetch`, as the disassembly showed. An empty `asm volatile` keeps it. Prefetching is now a fifth of the
  profile, so smaller objects are the next step.
- GCC 12 compiles `std::ranges::copy` of constant bytes to a loop over single bytes. That had slowed `Bytes::copy_from`
  and the edge's joined buffers.

**Commits are most of the visits.** A channel commits 110 times a second, each with seven visits on three replicas,
against 410 visits for units and results. Only the 30 commits that release a bundle delay a viewer. From 65% to 85%
utilization, units therefore wait up to 40 ms for a shared commit. The price is an acknowledgement p99 of 77 to 106 ms in
`all_channels`; `steady` stays below the threshold.

**What remains.** A merger is one event loop, so it uses about one core however many the machine has. Run more mergers.

## Against 0.1.0

An idle 32-core machine, alternating, without faults:

| Figure | 0.1.0 | `9cc5b04` |
| --- | --- | --- |
| `steady` cut to 20 s: ingest cores | 0.54, 0.50, 0.48 | 0.57, 0.50, 0.50 |
| Merger cores | 2.03, 1.91, 1.87 | 2.20, 1.95, 1.92 |
| Loopback traffic, GB | 20.88 | 20.90 |
| `all_channels` cut to 27 s: added delay p50, ms | 56 (CPU steal), 16.5, 12.6 | 26.4, 20.2, 19.8 |

The six mergers of `all_channels` fill their cores, so 3% more work shows as delay. The profile of `steady` is flat: no function
in user space has over 5%.
