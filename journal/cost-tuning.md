# The last tuning of bytes, delay and CPU time

**Goals for `dense_tls`:** 7.5 Gbit/s between nodes, 3.5 across zones, and 110 channels per core, without a new mechanism or stored format. **All three are missed:** 8.0 to 8.2, 3.6 to 3.8, and 48 to 64.
The median delay of lightly loaded nodes fell by 4 to 5 ms.

Real runs were on an otherwise idle AMD EPYC guest of 32 cores, with logs on tmpfs, three times in turn. None had a violation. Its speed drifted by over 10% between rounds, and the first run of a series was the slowest.

## Where the bytes go

`simulate --scenario scenarios/dense_tls.toml --scale 4 --replay 1`, times four, before these changes. The sources' payloads are 1,026 Mbit/s.

| Mbit/s | Between nodes | Across zones | Could it be less? |
| --- | --- | --- | --- |
| Units to leaders | 1,045 | 100 | No |
| Work, and results | 1,230 and 1,190 | 0 | No: no synthetic result equals its input |
| The second copy of sources and results | 2,245 | 2,245 | No: results [cannot be recomputed](processed-payloads.md) |
| Bundles to edges | 1,310 | 10 | By 100: each of four outputs repeats the captions. The benchmark's checkers watch every output of every channel |
| **Sum: the least that the roles need** | **7,020** | **2,355** | Headers are about 300 of it (calculated), and acknowledgements under 10 |
| Duplicates, both ways | 900 | 510 | See below. The scaled run has relatively more of them than the real one |
| Copies of history after three mergers fail; mean | 440 | 440 | By about a fifth, which handovers for balance cause |
| Third heads and substitutions; mean | 110 | 110 | See below |
| Channels that a failover has split over zones, and fewer duplicates afterwards; mean | -40 | 580 | They return after 30 s, which is beyond the run |
| **Mean of the run** | **8,430** | **4,000** | |

**A wrong guess: substitutions.** `dense_tls` has hardly any outside its faults. With `--noise`, 24 channels on six mergers had 0.4 per channel-second, which added 3 to 4% to the entries sent. The bursts of 30 to 70% in those runs lasted 5 s each:
every false election or handover made the standby fetch the head and store the next 5 s.

| Change | Gain by itself |
| --- | --- |
| The ingest tells a new leader that its ring is full, and the standby then gets no head. A new session or ingest still starts those 5 s | Simulated, three seeds: 8,430, 8,410 and 8,520 became 8,340, 8,300 and 8,430; across zones 4,000, 3,930 and 4,000 became 3,920, 3,810 and 3,920. The next row was included, but commits do not vary there |
| A holder is late after four deviations instead of two, and still after at least 10 ms | None with `--noise`, where the 10 ms decide. A model with independent commit times like those of the [full size](full-size.md) sent 6% of the writes to the standby instead of 11%. Its commit p99 rose from 26 to 28 ms, and the p99.9 from 34 to 42. Not measured on real machines |
| Not adopted: a substitution ends once the holder has caught up, without a write in time | None visible with `--noise`, two seeds |
| Not adopted: also 20 ms instead of 10 | Half of the substitutions, which is 2% of the entries, for 1 to 4 ms more at p99 |

**A suspected regression.** The simulated `starved_mergers` had failed in none of 24 seeds before these changes, and then failed in 2 of 24. At c1937e0c, which limits the moves of leaders, it fails in 1 of 40, and in 2 of 40 with
the third head restored. In the seed that was traced, one starved merger hands ten leaderships at once to another. The holder's deadline was not tested by itself, and the failure is not fixed.

### Duplicates decide the target

The checkers are four viewers, so one more gives a channel its duplicate. Real runs of `dense_tls` with its faults, at c475eef2:

| `duplicates.min_viewer_count` | Gbit/s between nodes | Across zones | Channels per core | Longest gap, ms |
| --- | --- | --- | --- | --- |
| 5, the default | 7.98, 8.05, 8.16 | 3.62, 3.66, 3.75 | 48, 58, 64 | 227, 211, 160 |
| 20 | 7.51, 7.49, 7.54 | 3.53, 3.39, 3.57 | 64, 67, 62 | 162, 164, 182 |

So 20 would put both figures at their targets, but no processor fails in this scenario. Without a duplicate, that failure costs [276 to 346 ms instead of 101 to 286](video-failover.md), and most channels of `silent_video`
have under 20 viewers and a limit of 300 ms. The default therefore stays. A duplicate that withheld its results until a hedge would save half of its bytes, and needs a new protocol.

## Batching at the load of a full-size node

The thresholds of [convoys](convoys.md) were chosen on `dense_tls`, whose mergers lead 33 channels. At full size they lead eight, and a frame paid for sleeps that saved little there.

*Dense* is `dense_tls` without faults, cut to 21 s. *Sparse* has 100 channels on 12 mergers, 3 ingests, 3 video and 6 audio processors: a twentieth of the full size. Its four variants ran side by side on eight cores each.
The host withheld CPU time in the first round, which shows no order.

| Sparse | Added p50, ms | Added p99, ms | Channels per core |
| --- | --- | --- | --- |
| Before | 20.2; 10.6; 9.7 | 69; 26; 16 | 25; 29; 32 |
| Small commits every 2 ms instead of 5 | 19.8; 8.4; 7.4 | 90; 21; 13 | 24; 27; 30 |
| Ingests batch from 5,000 events a second instead of 1,000, and synthetic stages from 3,000 instead of 1,500 | 28.3; 8.3; 7.2 | 106; 23; 13 | 24; 27; 29 |
| Both (adopted) | 24.2; 6.4; 4.9 | 85; 22; 13 | 23; 25; 26 |

That costs a fifth more CPU time, on nodes whose loops are idle for 80% of the time. The stages' share of the gain exists only with synthetic work. The additional packets were not counted.

| Dense | Added p50, ms | Channels per core |
| --- | --- | --- |
| Before | 13.4; 11.0; 10.5 | 36; 56; 64 |
| Both (adopted) | 9.7; 10.1; 9.6 | 65; 57; 65 |
| Both, on 6 mergers, 3 ingests and 3 processors of each pool | 10.7; 11.4; 10.4 | 74; 66; 77 |
| Before, in an earlier series | 12.3; 10.7; 10.6 | 45; 61; 61 |
| Not adopted: that with `-flto` | 10.7; 10.6; 10.9 | 62; 61; 60 |
| Not adopted: both, and mergers batch from 5,300 events a second instead of 2,700, so not here | 8.3; 7.8; 7.5 | 51; 52; 59 |

## What stands in the way of 110

110 channels per core are 3.6 cores. At 65, mergers take 3.9, processors 1.0 beside their stages, ingests 0.9 and coordinators 0.4. One profile of the dense mergers, with 7,724 samples:

| Share of the mergers' CPU time | % |
| --- | --- |
| Our code, in which no function has over 1.5% | 28 |
| Sending, which on loopback includes the receiver's TCP work and its wake-up; receiving | 21; 7 |
| AES-GCM | 12 |
| Sleeping, waiting and waking threads | 11 |
| The C library, mostly copies; the allocator | 5; 2 |
| Writing the log, and its checksums | 4 |
| The benchmark's fault injection | 3 |
| Other | 7 |

- Without any of our code in the mergers, the result would be 78 channels per core. That is also why link-time optimization gains nothing.
- **A wrong guess: fewer, fuller nodes.** Half as many mergers gain 14 to 20%, not 70%. Even at 66 channels each, a merger takes about 8 ms per channel-second.
- Page faults are 3 to 6% of a short profile, but nearly stop once the rings and caches are full.
- etcd's idle load came from the standbys' polls and the renewals of the leader record. These runs precede 1fcce591, which reduces both.
