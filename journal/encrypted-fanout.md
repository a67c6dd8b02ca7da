# The cost of encrypted viewers

**Goal:** 2,500 encrypted browser viewers per core, for at most 70 ms more delay. [OpenSSL took 37%](browser-delivery.md#encrypted-writes)
of an edge's time. **A busy edge [meets the goal](#a-second-series-on-amd-epyc); the edges of `browser_fanout` do not coalesce, and miss it.**

| Option | Outcome |
| --- | --- |
| Kernel TLS | Not built: the test kernel lacks it |
| A private copy of OpenSSL 3.6 | Not built: it would not get the system's security updates |
| A record layer of our own | Not built: it would save the most, but TLS should stay a library's |
| An OpenSSL provider that passes AES-GCM to Intel's Multi-Buffer Crypto library | Kept |
| Sending from OpenSSL's buffer | Not built: our copy is 1% of a profile, and OpenSSL's own 3% |
| Holding bundles for at most 70 ms instead of 105 (`70afc18`) | Reverted, and restored after the second series |

`tools/hls_load/measure_scaling.py` on a shared Intel Xeon, one run each:

| Cores; viewers | Variant | Viewers per used core | Added p50 / p99, ms |
| --- | --- | --- | --- |
| 1; 1,000 | 92903f1 | 2,411 | 7 / 14 |
| | The provider | 2,587 | 7 / 13 |
| 1; 2,500 | 92903f1 | 3,568 | 43 / 110 |
| | 92903f1 with 70 ms | 3,410 | 43 / 97 |
| | The provider, while profiled | 3,717 | 52 / 117 |
| | The provider with 70 ms | 2,856 | 17 / 58 |
| 4; 10,000 | The provider with 70 ms | 3,319 | 13 / 77 |

So the provider alone gains perhaps 4 to 7%, less than expected: the cipher is still 16% of a coalescing edge's profile, and the rest of OpenSSL 12%.

Alternately on a 32-core AMD EPYC guest. Its host was contended: the virtual CPUs together waited for 28 to 231 s in each round.

| | 92903f1 | 70afc18 |
| --- | --- | --- |
| Peak viewers of 2,500 on one core | 2,075; 2,532; 1,743 | 1,655; 1,511; 1,876 |
| Their p99, ms | 292; 492; 428 | 374; 152; 165 |
| Peak viewers of 10,000 on four cores | out of descriptors; 6,762; 5,182 | 7,189; 6,242; 5,898 |
| `browser_fanout` with TLS, viewers per core | 1,265; 1,262; 1,194 | 1,258; 1,168; 1,130 |
| Its p99, ms; the limit is 40 | 215; 579; 152 | 237; 46; 66 |
| `fanout`, p99, ms; the limit is 40 | not run | twice out of descriptors; 68 |

Every pinned run had violations, in most about one for each viewer that was never served; they were not traced. With 70 ms a saturated core seems to
serve fewer viewers, which is worse than 35 ms more delay, so the default first stayed at 105 ms.

## A second series on AMD EPYC

2,500 viewers on one pinned core, alternately, on a guest at a load of 80 to 115. Every run served all viewers. The delays include the wait for that shared core.

| Version | Viewers per used core | Added p50, ms | Added p99, ms | Violations |
| --- | --- | --- | --- | --- |
| 92903f1 | 3,150; 2,786; 3,238 | 61; 141; 72 | 141; 300; 132 | 0; 204; 0 |
| b9ee5c2, at most 105 ms | 3,818; 3,927; 4,187 | 59; 80; 53 | 141; 282; 131 | 0 |
| b9ee5c2, at most 70 ms | 3,571; 3,397; 3,490 | 69; 54; 48 | 189; 130; 132 | 0 |

So 70 ms costs 12% of the capacity and still exceeds the goal, and it is now the default. A profile with 105 ms has 57% in the kernel, 14% in the cipher, 16% in the rest of
OpenSSL and 6% in copies. `browser_fanout` has 32 write threads for 9,600 viewers and a p99 limit of 40 ms, so it makes one write per frame, whose roofline is 2,650.

## 2,500 browsers on one core, at a p99 of 60 ms

`browsers_on_one_core` needs two frames per write: with one the core is full, and with three the first frame waits for 67 ms. The controller tried one frame per write at any utilization, and after that had
failed it held three for up to 16 s. It now probes only if the additional writes would fit, and a failed probe undoes only its own step.

| Edge's core | Controller | Peak viewers | Added p99, ms |
| --- | --- | --- | --- |
| Intel Xeon, shared with builds; one run | New | 2,540, all of them, on 0.68 cores | 48 |
| AMD EPYC, idle; alternately, cut to 26 s | Old | 2,329; 2,260; 2,042 | 107; 63; 94 |
| | New | 2,340; 1,936; 2,167 | 65; 124; 62 |
| | Always two frames, in an earlier series | 2,177 | 58 |

**So the goal is met on one processor and missed on the other,** where a viewer costs about 50% more and the edge refuses the rest. The controller's own gain is within the noise. In three of those six runs, 1 to 16 violations occurred, whose kind was not
recorded. With 4,000 browsers on the Xeon, all violations were viewers that waited over 2 s to join the full edge, under either controller.

On the Xeon, `send` is 67% of the edge and the cipher 17%. A sixth of `send` is the kernel clearing the pages that it is about to fill. `edge_loss_tls` was not run again.
