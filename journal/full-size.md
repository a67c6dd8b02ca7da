# The main job at full size

## Questions

32 cores cannot hold 600 nodes under load, and neither the storm of TLS handshakes nor the collapse at a zone's return shows at a fifth of the size.

1. Does the cluster form with TLS, and survive a pause of its active coordinator under load?
2. Where does a frame's delay go, against a bare chain on the same machines?
3. Is every acknowledged unit on two disks at that size?
4. Do 100,000 browsers join one channel within 5 s, and survive the loss of an edge?
5. What does the loss of a zone cost now?

## Method

`tools/fleet` with `fleets/full.toml`: 600 nodes on 200 virtual machines of six cores, 56 machines of four cores for the load, TLS and
default settings. Each table is one run. Traffic passed through a user-space tunnel of one thread on each machine, which is the time "in none of
these processes", and whose own packets count as TCP segments. Processors differ by up to a factor of two between machines.

**The limit** is the delay of frames of the same sizes through bare relays on the same machines, at the same time. Five hops are the fewest that
publisher, ingest, processor, merger, edge and viewer need; a frame takes eight today. The chain shares the tunnels, so Tracksplit's own
traffic raises it too.

Release 0.4.0 could not form this cluster with TLS: 215 of 597 nodes had registered after 100 s. Without TLS, on a quieter set of machines, it had
27 / 116 / 260 ms and no violation under replacement.

## First run: 4d5d9f18, `peak_replacement`

16 nodes were replaced in 85 s, and the active coordinator was paused for 5 s. **2,169 violations, all stalls.**

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 57 / 653 / 4,936 | Gap 11,745 |
| The limit: 5 bare hops | 28 / 329 / 1,017 | 5,337 |
| The limit: 8 bare hops | 48 / 419 / 1,098 | 2,302 |

| Figure | Value |
| --- | --- |
| `violation_count` | 2,169 |
| `acked_unit_count` | 19,202,012 |
| `admitted_channel_count` | 2,000 |
| `refused_channel_count` | 0 |
| `suspended_channel_count` | 0 |
| `ended_channel_count` | 0 |
| `peak_viewer_count` | 12,000 |
| `viewer_refusal_count` | 0 |
| `viewer_disconnect_count` | 755 |
| `fallback_ratio` | 0.000261265001 |
| `worst_channel_added_delay_p99_ms` | 14,172.16 |
| `admission_max_ms` | 1,691.666 |
| `join_p99_ms` | 565.76 |
| `channels_per_core` | 16.9832103 |
| `peer_mbit_s` | 60,387.523 |
| `cross_zone_mbit_s` | 44,908.31 |
| `false_alarm_count` | 242,404 |
| `hedge_count` | 28,430 |
| `cancelled_hedge_count` | 22,029 |
| `leadership_count` | 2,138 |
| `planned_move_count` | 15,392 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 597 nodes after their start, s | 1.6 / 1.6 / 1.9 |
| Each load generator's p99.9, ms | 1,065 / 1,413 / 12,534 |
| Each load generator's longest gap, ms | 1,446 / 4,771 / 11,745 |

16 nodes were declared down.

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 1.5 / 14.4 | 10.0 | 1; 0 |
| Publisher to ingest | 4.6 / 13.5 / 43.8 | 239.0 | 0; 27 |
| Ingest to leader | 5.1 / 14.7 / 50.6 | 55.1 | 0; 17 |
| Leader to processor | 4.3 / 15.1 / 80.7 | 77.1 | 0; 39 |
| Video stage, with its work | 158.9 / 164.9 / 167.1 | 166.7 | 0; 3 |
| Processor to leader | 5.4 / 19.0 / 89.4 | 85.8 | 0; 45 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.2 | 11.3 | 0; 3 |
| Commit: to a follower's disk and back | 12.4 / 29.3 / 91.3 | 81.5 | 0; 30 |
| Leader to edge, with relays | 6.2 / 21.7 / 90.5 | 310.4 | 0; 61 |
| Edge to viewer | 3.9 / 23.9 / 215.4 | 788.5 | 0; 195 |

42,916 of 46,821 sampled frames have a complete path, and so do 421 of the slowest 469; a failed node loses its samples. The machines in most of those worst hops:
- machine 211: 111 frames; 1.59 cores stolen, 38,836 TCP segments sent a second
- machine 242: 54 frames; 1.73 cores stolen, 39,847 TCP segments sent a second
- machine 107: 31 frames; 0.50 cores stolen, 146,033 TCP segments sent a second
- machine 140: 25 frames; 0.63 cores stolen, 148,623 TCP segments sent a second
- machine 101: 20 frames; 0.46 cores stolen, 148,727 TCP segments sent a second

Bounds on the clocks' error, half / 90% / all: 0.8 / 1.1 / 4.6 ms

| Role | Processes | Cores | Main thread, % (half / 90% / largest): computing | In the kernel, mostly sending | Waiting for a core | Waiting for input | Disk writes, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| audio | 122 | 17.1 | 11 / 13 / 14 | 5 / 6 / 8 | 7 / 10 / 11 | 79 / 85 / 89 | 0.0 |
| coordinator | 3 | 0.7 | 19 / 20 / 20 | 7 / 7 / 7 | 9 / 9 / 9 | 65 / 84 / 84 | 0.0 |
| edge | 103 | 24.5 | 15 / 21 / 24 | 9 / 13 / 14 | 9 / 12 / 15 | 66 / 85 / 92 | 0.0 |
| ingest | 58 | 13.1 | 13 / 20 / 22 | 9 / 13 / 15 | 8 / 13 / 16 | 71 / 84 / 86 | 0.0 |
| merger | 240 | 78.2 | 18 / 22 / 26 | 10 / 11 / 13 | 9 / 13 / 16 | 65 / 74 / 80 | 38.8 |
| shard | 112 | 30.2 | 0 / 0 / 5 | 0 / 0 / 2 | 0 / 1 / 7 | 100 / 100 / 100 | 0.0 |
| video | 58 | 13.2 | 20 / 22 / 24 | 6 / 8 / 9 | 8 / 11 / 14 | 68 / 82 / 86 | 0.0 |

| Machines (half / 90% / largest) | Busy cores | Of those, in none of these processes | Waiting for the disk | Stolen cores | Longest pause, ms | TCP segments sent a second | Connections opened a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With nodes: 200 | 2.34 / 2.79 / 3.09 | 1.60 / 1.85 / 2.26 | 0.23 / 0.40 / 0.68 | 0.68 / 1.98 / 3.30 | 0 / 54 / 186 | 91,001 / 161,503 / 192,987 | 4 / 7 / 10 |
| Load: 56 | 1.61 / 1.84 / 1.98 | 1.11 / 1.26 / 1.36 | 0.00 / 0.00 / 0.00 | 0.56 / 1.42 / 1.88 | 27 / 69 / 128 | 41,899 / 42,863 / 47,774 | 7 / 23 / 138 |

### Reading

- **The storm is gone.** All nodes registered within 2 s, only the 16 failed ones were declared down, and the 5 s with the coordinator's pause had the lowest delay after the warm-up.
- **The machines wait for the network.** The loops are idle two thirds of the time, while the tunnels take 1.6 of each machine's 2.3 busy cores.
  Every network hop costs 4 to 6 ms at the median and 45 to 215 ms at the p99, and almost no slow frame met a paused machine. So fewer bytes and hops
  come before less CPU time.
- **The last ones were last for two reasons.** Two load machines had 40% of their time stolen, and their tunnels could not carry their viewers'
  570 Mbit/s: they account for the gaps over 7.1 s, and their clients made it worse with 33 to 55 new connections a second. The next worst machines had an edge,
  and 60% more traffic than the median.
- **Recovery feeds the delay.** 16 failures caused 28,430 hedges, 15,392 planned moves and 2,138 elections. The moves also scatter channels
  over zones: three quarters of the traffic between nodes crossed one.

## First run: 4d5d9f18, `peak_zone_loss`

A third of the nodes was cut off from 55 to 80 s; the active coordinator was not among them. **26,100 violations,** as before: 244 channels lost their quorum.
Only the 200 nodes that were cut off were declared down, where 0.4.0 had declared 370.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 145 / 3,195 / 7,741 | Gap 12,159 |
| The limit: 5 bare hops | 66 / 1,296 / 3,128 | 5,546 |
| The limit: 8 bare hops | 124 / 1,618 / 4,543 | 7,574 |

| Figure | Value |
| --- | --- |
| `violation_count` | 26,100 |
| `acked_unit_count` | 11,943,797 |
| `admitted_channel_count` | 2,000 |
| `refused_channel_count` | 0 |
| `suspended_channel_count` | 1,748 |
| `ended_channel_count` | 435 |
| `peak_viewer_count` | 11,997 |
| `viewer_refusal_count` | 0 |
| `viewer_disconnect_count` | 8,806 |
| `fallback_ratio` | 0.0101861428 |
| `worst_channel_added_delay_p99_ms` | 27,852.8 |
| `admission_max_ms` | 2,013.78 |
| `join_p99_ms` | 3,665.92 |
| `channels_per_core` | 15.7092296 |
| `peer_mbit_s` | 61,946.789 |
| `cross_zone_mbit_s` | 37,779.998 |
| `false_alarm_count` | 492,484 |
| `hedge_count` | 71,148 |
| `cancelled_hedge_count` | 46,146 |
| `leadership_count` | 7,527 |
| `planned_move_count` | 14,780 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest |
| --- | --- | --- | --- | --- | --- |
| 0 | 17,572 | 18 | 27 | 358 | 10 / 68 / 283 |
| 5 | 83,991 | 21 | 45 | 392 | 11 / 79 / 185 |
| 10 | 142,555 | 28 | 75 | 716 | 15 / 144 / 449 |
| 15 | 200,585 | 34 | 105 | 1,165 | 20 / 164 / 477 |
| 20 | 256,840 | 45 | 153 | 1,697 | 29 / 300 / 1,410 |
| 25 | 343,785 | 53 | 285 | 5,674 | 34 / 686 / 4,716 |
| 30 | 358,965 | 58 | 204 | 8,995 | 35 / 410 / 4,682 |
| 35 | 359,228 | 53 | 200 | 12,211 | 34 / 404 / 887 |
| 40 | 360,091 | 51 | 188 | 14,485 | 28 / 478 / 1,374 |
| 45 | 361,438 | 46 | 178 | 18,415 | 23 / 342 / 3,861 |
| 50 | 362,523 | 43 | 127 | 19,720 | 22 / 245 / 2,528 |
| 55 | 334,651 | 130 | 814 | 19,529 | 40 / 463 / 5,083 |
| 60 | 322,059 | 260 | 1,731 | 20,238 | 79 / 930 / 5,088 |
| 65 | 329,834 | 333 | 1,628 | 28,821 | 92 / 907 / 2,836 |
| 70 | 325,008 | 376 | 1,526 | 8,547 | 117 / 1,032 / 2,550 |
| 75 | 327,788 | 474 | 1,894 | 7,851 | 123 / 1,563 / 2,907 |
| 80 | 257,992 | 819 | 2,611 | 8,975 | 196 / 2,283 / 5,546 |
| 85 | 197,428 | 292 | 1,587 | 13,299 | 114 / 1,889 / 5,446 |
| 90 | 215,968 | 397 | 2,284 | 10,479 | 142 / 1,726 / 2,876 |
| 95 | 25,703 | 748 | 2,361 | 8,894 | 114 / 836 / 982 |
