# How entries are found and read back

## Problem

1,000 replicas with 60 s of retention hold 24 million entries, interleaved in one log. A peer that was down needs
the entries of every replica, faster than new ones arrive (102,500 a second for 250 replicas).

## Index

Sizes here are computed, not measured. An 8-byte address per entry would take 190 MB, and a 6-byte delta code per
append about 80 MB. Instead each record names its replica's previous record, and memory keeps one 24-byte extent per
64 records and segment: about 9 MB. The same pointer tells recovery exactly which replicas lost a record.

Summaries at the end of each segment would shorten a restart, but corruption would then be found only when a peer
needs the entry. The full scan was kept: 0.65 to 0.84 s for 850 MiB, with three logs restarting at once.

## Reads

`log_benchmark --duration-s 4 --retention-s 3`, three at once, reading replica after replica following a restart:

| Variant | Entries/s |
| --- | --- |
| follow the pointers, one cold read per record (first 50 replicas) | 12,233, 15,937, 11,716 |
| the same after buffered writes, which leave everything cached (first 50 replicas) | 385,659, 468,058, 414,390 |
| load the whole segment after 48 misses in it (kept; all 250 replicas) | 161,234, 118,144, 160,368, 146,666 |

The first version could never have caught a peer up: it read an eighth of the live rate. A single replica has few
records per segment, so reading whole segments for it would waste the disk; the threshold switches once the misses
have cost about as much as the sequential read. Buffered writes read faster still, but cost 0.11 cores per merger all
the time (`log-writes.md`), and only while the retained log fits in memory.

## Pacing the prefetch failed

Under `peak_churn`, added delay is highest in the seconds after a merger joins, while replicas are copied. We made the
prefetch sleep three times as long as each of its reads took, without kernel read-ahead. On that workload with one merger
drained (two alternations, machine load 27 to 30), the median added delay fell from 27 and 26 ms to 18 and 16 ms, and ack
p99 from 67 and 52 ms to 44 and 23 ms. But some viewers then stalled for 6 to 7 s and ran 20 s late. The likely cause, not
traced, is that a subscription's replay shares the one read thread and waited behind the prefetches. The change was
dropped. It would need the prefetch on a thread of its own.

## The prefetch on its own thread

`peak_churn` cut to 50 s with only its merger faults (kill at 22 s, restart at 32 s, drain at 42 s), on an idle machine.
The figure is the typical p99 of added delay in the three seconds of repair after the kill; it is 11 to 13 ms before.
The unpaced variant ran twice and the others once.

| Prefetch | Repair chunks | p99 during repair, ms | Run's p99.9, ms |
| --- | --- | --- | --- |
| On the read thread, unpaced | Unpaced | 21 to 23; 19 to 21 | 141; 112 |
| None | Unpaced | 11 to 12 | 70 |
| None | One per 10 ms | 12 to 13 | 136 |
| Own thread, pauses of 3 times the read | Unpaced | 12 to 13 | 102 |
| Own thread, pauses of 8 times the read | One per 10 ms | 12 to 13 | 112 |

The prefetch was the whole cause: one channel's catch-up made five mergers read all their segments at once, five times
the bytes that the new replicas needed. The guess that the copies themselves needed pacing was wrong. The prefetch stays,
for logs with many small records, with pauses of six times the read and only after 256 misses, which cost as much as
reading the segment. No viewer stalled.

**The price** is slower repair. `log_benchmark` now reads 25,000 entries/s from a cold cache instead of 150,000 (machine
load 80, so part of that is noise). Replicas catch up one after another, so repair still converges.

**The restart.** Every variant still had a p99 of 21 to 58 ms for the second in which the killed merger restarted: its
scan kept four reads of 16 MiB in flight on the disk that all mergers share. It now reads 256 KiB at a time, and a restart
takes 1.3 s instead of 0.75 s for 840 MiB.

## Viewers' reads must not be paced

One series of `peak_churn` ran on a host that withheld about 40% of the CPU time. With the paced prefetch, some channels
fell 20 s behind in all three runs, past the retention time, with 310,000 to 530,000 violations; `baseline` did so in one
of three. `all_channels` had 1.3 to 2.3 million. Their kinds were not recorded. The suspect is a subscription that has
dropped out of memory and replays from disk more slowly than the channel advances. Such reads now trigger the earlier,
unpaced prefetch.

**The cause is not proven.** With 30 busy loops beside `peak_churn` cut to 34 s, the longest gap was 19.7 s before any of
these changes, 8.5 and 4.1 s with all reads paced, 6.5 s without hedged leases, 3.2 s with none paced, and 3.9 and 1.7 s now.
Wherever the kinds were recorded under such contention, the only one was `late_resume`.

Later, starved runs did reproduce violations in such numbers, and they were [the audit's own lag](fault-chains-mergers.md#the-checkers-false-alarm).

## The paced prefetch never kept up

"Repair still converges" was true, but nobody had timed it. With 150 channels and 20 s of retention on three mergers, the log grows by
100 MB/s, and the paced prefetch read less than that. So nearly every record was a cold read. One run each, beside other work:

| Variant | Catch-up after a pause of 6 s | Filling an empty merger |
| --- | --- | --- |
| Paced prefetch | 46 of 150 channels in 23 s | 121 of 150 in 45 s |
| Buffered writes while a peer lags, paced prefetch | 7 s | 24 s |
| The same, pauses as long as the read | 8 s | 23 s |
| **The same, no prefetch for repairs** | 4 s | 24 s |

What a peer misses is written after it has failed, so the writer can simply leave that in the page cache. It costs the 0.11 cores
of [buffered writes](log-writes.md) only during the outage. An empty merger also needs older entries; those are read cold, at two
channels a second, until retention has replaced them with cached ones. The prefetch remains for reads that a viewer or a commit awaits.
