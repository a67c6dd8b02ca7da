# Fewer events per channel

**Goal:** 110 channels per core in `dense_tls`, three times release 0.4.0. **It is missed: 54, 66 and 68.** The changes here gave 10%, and [locality](zones.md) another 13%.

## Where the time went

120 channels with TLS and three payload copies on four mergers, one ingest and three processors, on six idle cores of an Intel Xeon guest, before these changes. One profile, without stage work:

| µs per channel-second | Sum | Our code | Ciphers | Sockets | Other |
| --- | --- | --- | --- | --- | --- |
| Mergers' loops | 6,600 | 2,760 | 1,080 | 1,510 | 1,250: copies, allocation, waiting |
| Their commit threads | 1,350 | 70 | | | 1,280, of which about 300 are the benchmark's fault injection |
| Ingest | 1,430 | 440 | 240 | 520 | 230 |
| Processors | 1,900 | | | | |

**A wrong guess: the 410 records.** Handling all results, their decisions' records and the bundles that they release is 8% of a merger's loop, and encoding all entries 1.5%. A follower writes an
append as bytes, and a commit covers a frame already. One record or one message for a frame's audio could therefore save about 3% of the total, and was not built.

**Cold caches are the cost.** Each wake-up restarts code and data that other work has evicted. The same 75 channels gave 86 per core on otherwise idle cores, and 107 while builds kept them busy.

## Changes

The idea was a convoy: wait once where units enter and once where results leave, so that each later hop handles a batch without waiting again.

| Change | Rule |
| --- | --- |
| A loop sleeps only if that saves wake-ups | At least two events per interval. Before, one event or 10% utilization was enough |
| An ingest batches for 2 ms | It was 0.5 to 0.75 ms |
| Synthetic stages complete every 4 ms | From 1,500 results a second; otherwise every 1 ms |
| Audio shares the next write to its leader | For at most 5 ms, from 400 packets a second on a link. It is for sparse links, and its own gain was not measured |
| [Idle links](idle-links.md), and [cheaper TLS records](tls-records.md#cold-caches) | |

All further runs are `dense_tls` without its faults, cut to 20 s, with two payload copies and logs on tmpfs, on an otherwise idle AMD EPYC guest of 32 cores. None had a violation. Alternately:

| | Channels per core | Added p50, ms | Ack p99, ms | Ingests, cores | Mergers | Processors, with 1.3 of stage work |
| --- | --- | --- | --- | --- | --- | --- |
| Before, dfaa74f4 | 47; 55; 56 | 9.5 to 9.8 | 44 to 45 | 1.06 to 1.11 | 4.16 to 5.23 | 2.90 to 3.07 |
| After, 73aebfca | 60; 61; 60 | 11.0 to 11.2 | 46 | 0.87 | 3.98 to 4.11 | 2.64 to 2.69 |
| With locality, in a later series | 69; 68; 69 | 9.6 to 9.8 | 45 | 0.80 to 0.82 | 3.60 to 3.65 | 2.38 to 2.42 |

## Each setting

One run each, unless several are listed. The host's speed drifted by up to 10% within a series, so smaller differences prove little.

| Against 60 per core and 11.0 ms | Channels per core | Added p50, ms |
| --- | --- | --- |
| The ingest's interval back at 0.75 ms; at 4 ms | 58; 61 | 10.4; 12.4 |
| Completions every 1 ms; every 8 ms | 59; 59 | 9.4; 13.4 |
| Mergers never sleep | 55 | 9.6 |
| The same, and small commits every 1 ms | 53 | 8.5 |
| Small commits every 2 ms instead of 5 | 61 | 10.4 |
| Mergers sleep for 1.5 ms | 63 | 13.8 |
| Processors sleep for 2 ms | 65 | 13.4 |
| Mergers 3 ms, ingests 4 ms and completions 8 ms | 72 | 22.1 |

| With locality, against 69 per core and 9.7 ms | Channels per core | Added p50, ms |
| --- | --- | --- |
| Completions every 1 ms | 68 | 9.4 |
| Longer convoys: ingests 4 ms, completions 6 ms, processors 1.5 ms, small commits 3 ms | 70; 66; 64 | 12.5 to 12.9 |
| Audio waits for as many batch times as its lead allows | 69; 66; 64 | 9.7 to 10.0 |
| The same, keeping 5 ms of that lead instead of 30 | 66 | 9.8 |
| Acknowledgements to ingests are deferred like audio | 68 | 9.8 |
| Mergers sleep for 1.5 ms | 72 | 14.3 |
| Huge pages | 61, while the load generator also took 14% more | 10.4 |
| etcd with `GOMAXPROCS=2` | 64; the coordinators' share fell by about a tenth | 10.0 |

None of these was adopted. **The convoy works only for the role that forms it:** ingests save 15% and processors about 10% of their own time, but mergers nothing.

## What stands in the way

| Cores at 69 channels per core; 3.6 would meet the goal | | Why |
| --- | --- | --- |
| Mergers | 3.6 | A frame wakes them five times: its input, its result, the follower's append, that sync, and the reply. Convoys from several ingests, processors and leaders interleave, so nearly every 0.75 ms has something urgent. Doubling that interval saved 0.45 cores and cost 4.7 ms |
| Processors | 1.05 | Cold state for each unit, and a wake-up for each merger's batch |
| Ingests | 0.8 | 80 reads and 30 writes a second on each publisher's socket |
| Coordinators | 0.4 | Mostly etcd, whatever the load. The two standbys read the leader's record 40 times a second |

Even 22 ms of added delay reached only 72, before locality. The goal probably needs fewer and fuller nodes than this scenario has, where 33 channels keep a merger 30% busy. That was not measured with TLS.

io_uring was [measured earlier](tls-records.md#what-stands-in-the-way), and not again: system call entry is under 1% of these profiles. CUBIC on the links between nodes was not compared with BBR, because the kernel refuses it as a namespace's default.

## Not built: from the ingest straight to the processor

It would save one of eight hops, which was 2.0 of 28 ms at the median at [full size](full-size.md).

- A stage has state, and must consume exactly the log's units. Only the leader assigns positions, applies the timestamp offset, and drops resent, late and suspended units. Each wrong guess of the ingest would end the lease and need a replay.
- If the processor instead waited for the leader's header, the hop would remain.
- Every ingest would need links to the video processors, and every hedge and move. That adds packets on machines that packets already limit.
