# The edge's threads

**Problem:** handshakes, HTTP and HLS packaging ran on the loop that writes to live viewers. They delayed it, and one core was their limit.

| Option | Outcome |
| --- | --- |
| A whole edge per thread | Not built: a subscription, a cache and 38 s of HLS per channel and thread |
| HTTP threads that pass each request to one packaging thread | Not built: that thread is the new limit, and a new channel's backfill stalls all requests |
| HTTP threads read streams under a shared lock; one thread packages | Chosen |

Sessions stay on the one loop, so the simulator still runs them. A connection moves there with its TLS session after its handshake,
and the write threads encrypt. The packager is a viewer on a socket pair, and gets what it needs of the directory as messages.

`tools/hls_load/measure_scaling.py` on an idle 32-core machine, with TLS, three runs:

| Per second | One core | Eight cores | Ratio |
| --- | --- | --- | --- |
| Handshakes, each with a request | 2,226; 2,901; 2,418 | 15,195; 15,876; 15,376 | 6.8; 5.5; 6.4 |
| The same with one OpenSSL library context for all threads | | 12,847; 14,364; 13,312 | 5.8; 5.0; 5.5 |
| HLS requests | 24,020; 26,310; 25,811 | 176,978; 185,036; 175,072 | 7.4; 7.0; 6.8 |
| The same with a token in the URL | 21,025; 22,945; 20,008 | | |

| Browser viewers | Cores | Added p50, ms | p99, ms | Viewers per used core |
| --- | --- | --- | --- | --- |
| 1,500 | 1 | 79; 13; 42 | 239; 60; 115 | 1,808; 1,768; 1,856 |
| 9,600 | 8 | 45; 17; 51 | 116; 85; 130 | 1,565; 1,470; 1,568 |
| 2,000, while handshakes take all remaining time | 2 | 48; 30; 72 | 146; 120; 301 | |

Both of the first two rows are at the utilization at which writes begin to coalesce. No run had a violation.

- **Separate threads were not enough.** At equal priority, the flood of handshakes gave a p99 of 922 and 2,621 ms on a shared machine;
  ten nice levels lower, 200 and 276 ms, with violations in one run of each. The last row is at five levels lower.
  [Yielding](#yielding-to-live-writes) replaced that as the main mechanism.
- **A JWT check takes 5.1 µs,** an eighth of a request. A thread keeps verdicts for the current second, which is exact and takes 0.04 µs.
  The token row has one token, so it shows what remains: 12 to 22%, for longer URLs and for adding the token to each playlist.
- **Threads cost efficiency at low load.** 900 plaintext HLS viewers on 16 threads give 1,189 to 1,398 viewers per used core (load 22 to
  29), where the single loop gave 2,100 to 2,300 on another day. Filling threads one by one was not built: it would queue a failover's handshakes on few threads.
- **Native viewers,** `fanout` cut to 24 s, before and after: 2,534, 2,623 and 2,679 against 2,579, 2,620 and 2,568 viewers per core.
  The p99 rose from 27 or 28 ms to 30 or 31, probably because four edges with 16 write threads each, instead of 8, share the machine.

## Yielding to live writes

At five nice levels, a flood of handshakes kept a quarter of each core. The loop then looked saturated and began to coalesce.

| Option | Outcome |
| --- | --- |
| `SCHED_IDLE` | Not built: it also yields to every other process, so a busy machine would starve HLS and the handshakes of a failover |
| A rate limit on handshakes | Not built: the right rate depends on the viewers and the processor |
| Background threads sleep between two events while the writes need their cores, for at most 10 ms | Chosen |

2,000 browser viewers on two cores of an idle machine, alternately (`measure_scaling.py --handshakes`):

| | Handshakes a second | Added p50, ms | p99, ms |
| --- | --- | --- | --- |
| No flood | | 10; 11 | 37; 40 |
| Nice levels alone | 2,402; 2,466; 2,059 | 40; 48; 18 | 148; 134; 119 |
| With yielding | 912; 944; 1,035 | 12; 13; 13 | 59; 52; 48 |

The remaining 2 ms at the median and 15 ms at the p99 were not traced. A handshake in progress, and the caches that it evicts, are
the likely causes.
