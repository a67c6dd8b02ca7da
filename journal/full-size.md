# The main job at full size

## Questions

32 cores cannot hold 600 nodes under load, and neither the storm of TLS handshakes nor the collapse at a zone's return shows at a fifth of the size.

1. Does the cluster form with TLS, and survive a pause of its active coordinator under load?
2. Where does a frame's delay go, against a bare chain on the same machines?
3. Is every acknowledged unit on two disks at that size?
4. Do 100,000 browsers join one channel within 5 s, and survive the loss of an edge?
5. What does the loss of a zone cost now?
6. Do forced takeovers stay rare when a zone's loss congests the network, or do they feed the congestion? What do the recovery rules gain beside them?
7. With 6,000 channels, does admission stop where these machines' networks do, and does it refuse nothing at 2,000?
8. What do two payload copies, placement within a zone and batched decisions gain where the network is the limit?
9. What fills the links when a zone fails and returns, and does sending it later end the stalls? Why did one viewer wait 2 s while the largest audience joined?
10. Does a crowd on load machines of its own join and fail over within 1 s, without a change for other channels?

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

## Second run: c1ef9038, `peak_replacement`

On another set of machines, after the TLS record layer, the congestion signal, the move budget, the cap on avoided nodes and the edges' steering. The same faults.
**956 stalls and 19 needless suspensions.** The machines were somewhat quieter too, so only the ratios to the chain compare: the p50, p99 and p99.9 went from
2.0, 2.0 and 4.9 times those of five hops to 1.9, 1.3 and 2.6. What each change gained by itself was not measured at this size.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 35 / 325 / 1,679 | Gap 5,266 |
| The limit: 5 bare hops | 18 / 247 / 656 | 1,778 |
| The limit: 8 bare hops | 35 / 378 / 819 | 1,703 |

| Figure | Value |
| --- | --- |
| `violation_count` | 975 |
| `acked_unit_count` | 19,197,014 |
| `admitted_channel_count` | 2,000 |
| `refused_channel_count` | 0 |
| `suspended_channel_count` | 18 |
| `ended_channel_count` | 0 |
| `peak_viewer_count` | 12,000 |
| `viewer_refusal_count` | 0 |
| `viewer_disconnect_count` | 61 |
| `fallback_ratio` | 3.16157195e-05 |
| `worst_channel_added_delay_p99_ms` | 7,045.12 |
| `admission_max_ms` | 2,297.859 |
| `join_p99_ms` | 1,454.08 |
| `channels_per_core` | 24.0386014 |
| `peer_mbit_s` | 55,182.594 |
| `cross_zone_mbit_s` | 37,799.99 |
| `false_alarm_count` | 12,532 |
| `hedge_count` | 3,674 |
| `cancelled_hedge_count` | 1,569 |
| `leadership_count` | 627 |
| `planned_move_count` | 5,221 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 597 nodes after their start, s | 5.7 / 5.7 / 5.7 |
| Each load generator's p99.9, ms | 891 / 1,741 / 5,939 |
| Each load generator's longest gap, ms | 1,103 / 1,790 / 5,266 |

16 nodes were declared down.

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 1.0 / 9.9 | 8.3 | 0; 1 |
| Publisher to ingest | 2.8 / 9.9 / 36.6 | 45.8 | 1; 12 |
| Ingest to leader | 2.7 / 9.6 / 37.6 | 64.0 | 1; 45 |
| Leader to processor | 2.2 / 8.3 / 41.2 | 34.7 | 0; 26 |
| Video stage, with its work | 158.8 / 164.8 / 166.9 | 161.2 | 0; 2 |
| Processor to leader | 2.9 / 12.8 / 64.2 | 52.5 | 1; 39 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.2 | 14.8 | 0; 10 |
| Commit: to a follower's disk and back | 8.8 / 18.5 / 58.7 | 63.2 | 1; 34 |
| Leader to edge, with relays | 2.4 / 11.6 / 54.2 | 87.9 | 0; 41 |
| Edge to viewer | 2.1 / 14.9 / 133.8 | 422.9 | 5; 211 |

43,083 of 46,776 sampled frames have a complete path, and so do 430 of the slowest 468; a failed node loses its samples. The machines in most of those worst hops:
- machine 251: 78 frames; 1.71 cores stolen, 37,280 TCP segments sent a second
- machine 205: 38 frames; 0.78 cores stolen, 42,173 TCP segments sent a second
- machine 208: 28 frames; 1.12 cores stolen, 41,200 TCP segments sent a second
- machine 124: 24 frames; 1.13 cores stolen, 116,385 TCP segments sent a second
- machine 244: 23 frames; 0.32 cores stolen, 43,635 TCP segments sent a second

Bounds on the clocks' error, half / 90% / all: 0.7 / 1.0 / 3.4 ms

| Role | Processes | Cores | Main thread, % (half / 90% / largest): computing | In the kernel, mostly sending | Waiting for a core | Waiting for input | Disk writes, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| audio | 122 | 14.6 | 8 / 9 / 11 | 4 / 7 / 8 | 5 / 9 / 14 | 84 / 88 / 90 | 0.0 |
| coordinator | 3 | 0.5 | 14 / 15 / 15 | 6 / 7 / 7 | 7 / 11 / 11 | 71 / 90 / 90 | 0.0 |
| edge | 103 | 14.4 | 7 / 8 / 9 | 7 / 9 / 12 | 5 / 9 / 15 | 81 / 86 / 92 | 0.0 |
| ingest | 58 | 9.7 | 9 / 11 / 13 | 9 / 10 / 12 | 5 / 10 / 13 | 78 / 87 / 90 | 0.0 |
| merger | 240 | 53.2 | 10 / 12 / 17 | 8 / 9 / 11 | 6 / 10 / 15 | 77 / 82 / 89 | 36.1 |
| shard | 112 | 23.5 | 0 / 0 / 3 | 0 / 0 / 1 | 0 / 1 / 4 | 100 / 100 / 100 | 0.0 |
| video | 58 | 10.7 | 13 / 15 / 16 | 5 / 7 / 9 | 5 / 9 / 15 | 77 / 80 / 84 | 0.0 |

| Machines (half / 90% / largest) | Busy cores | Of those, in none of these processes | Waiting for the disk | Stolen cores | Longest pause, ms | TCP segments sent a second | Connections opened a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With nodes: 200 | 1.98 / 2.29 / 2.72 | 1.46 / 1.71 / 1.99 | 0.18 / 0.31 / 0.42 | 0.75 / 1.85 / 3.86 | 24 / 61 / 159 | 89,689 / 124,341 / 145,949 | 2 / 5 / 9 |
| Load: 56 | 1.52 / 1.70 / 1.85 | 1.11 / 1.27 / 1.37 | 0.00 / 0.00 / 0.00 | 0.45 / 1.30 / 2.24 | 34 / 99 / 161 | 43,191 / 44,243 / 48,437 | 4 / 10 / 130 |

- Wrong suspicions fell from 242,404 to 12,532, hedges from 28,430 to 3,674, and elections from 2,138 to 627.
- Half of the slowest frames were late between the edge and the viewer, mostly at four load machines. No change to the cluster can remove those; the generators need
  more network than 570 Mbit/s through one tunnel thread leaves them.
- The suspensions are the cluster's fault: mergers were reported as overloaded while their loops were mostly idle. That was not traced.
- 5,221 planned moves remain for 16 failures, and two thirds of the bytes still cross zones.

## Second run: c1ef9038, `peak_zone_loss`

With the log audit, whose readers took 3 cores in all. **5,546 violations,** against 26,100. The audit checked all 13,440,364 acknowledged units and 140.7 million logged decisions, and
found no violation. The partition seems to have reached the machines about 4 s after its planned 55 s.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 65 / 1,444 / 4,035 | Gap 11,331 |
| The limit: 5 bare hops | 36 / 568 / 1,818 | 5,000 |
| The limit: 8 bare hops | 65 / 920 / 1,934 | 3,820 |

| Figure | Value |
| --- | --- |
| `violation_count` | 5,546 |
| `acked_unit_count` | 13,440,364 |
| `admitted_channel_count` | 2,000 |
| `refused_channel_count` | 0 |
| `suspended_channel_count` | 501 |
| `ended_channel_count` | 2 |
| `peak_viewer_count` | 12,000 |
| `viewer_refusal_count` | 0 |
| `viewer_disconnect_count` | 1,163 |
| `fallback_ratio` | 0.00135071707 |
| `worst_channel_added_delay_p99_ms` | 20,316.16 |
| `admission_max_ms` | 2,621.589 |
| `join_p99_ms` | 691.2 |
| `channels_per_core` | 21.3086457 |
| `peer_mbit_s` | 61,873.266 |
| `cross_zone_mbit_s` | 35,753.764 |
| `false_alarm_count` | 13,109 |
| `hedge_count` | 14,051 |
| `cancelled_hedge_count` | 3,023 |
| `leadership_count` | 1,930 |
| `planned_move_count` | 4,194 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.6 / 5.4 | 2.7 | 0; 0 |
| Publisher to ingest | 3.6 / 12.5 / 53.7 | 256.6 | 0; 25 |
| Ingest to leader | 4.6 / 21.4 / 166.7 | 227.4 | 0; 30 |
| Leader to processor | 4.5 / 28.8 / 225.3 | 160.5 | 0; 11 |
| Video stage, with its work | 158.9 / 165.0 / 169.5 | 168.3 | 0; 1 |
| Processor to leader | 6.1 / 39.2 / 244.8 | 42.5 | 0; 2 |
| Waiting for audio, with its work | 0.0 / 0.0 / 49.2 | 12.4 | 0; 0 |
| Commit: to a follower's disk and back | 12.9 / 55.4 / 330.7 | 976.6 | 0; 87 |
| Leader to edge, with relays | 6.3 / 47.1 / 347.9 | 455.8 | 0; 52 |
| Edge to viewer | 3.2 / 32.0 / 322.4 | 741.5 | 0; 66 |

28,956 of 29,970 sampled frames have a complete path, and so do 274 of the slowest 300; a failed node loses its samples. The machines in most of those worst hops:
- machine 162: 38 frames; 0.36 cores stolen, 171,619 TCP segments sent a second
- machine 207: 34 frames; 1.30 cores stolen, 40,028 TCP segments sent a second
- machine 108: 25 frames; 0.89 cores stolen, 180,096 TCP segments sent a second
- machine 101: 16 frames; 1.16 cores stolen, 136,289 TCP segments sent a second
- machine 102: 15 frames; 0.65 cores stolen, 193,894 TCP segments sent a second

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest |
| --- | --- | --- | --- | --- | --- |
| 0 | 17,228 | 18 | 31 | 384 | 10 / 81 / 279 |
| 5 | 82,486 | 23 | 70 | 1,728 | 12 / 189 / 808 |
| 10 | 141,726 | 25 | 84 | 2,739 | 12 / 171 / 429 |
| 15 | 201,009 | 30 | 119 | 535 | 16 / 1,143 / 3,183 |
| 20 | 258,577 | 35 | 167 | 864 | 21 / 361 / 2,112 |
| 25 | 346,737 | 36 | 173 | 2,810 | 22 / 290 / 880 |
| 30 | 356,475 | 36 | 183 | 7,118 | 22 / 318 / 1,079 |
| 35 | 365,955 | 33 | 124 | 9,605 | 20 / 147 / 338 |
| 40 | 359,811 | 29 | 104 | 12,287 | 16 / 138 / 457 |
| 45 | 360,707 | 28 | 145 | 4,824 | 14 / 96 / 334 |
| 50 | 359,482 | 28 | 137 | 1,199 | 14 / 166 / 912 |
| 55 | 349,915 | 33 | 192 | 1,981 | 20 / 225 / 741 |
| 60 | 351,661 | 106 | 834 | 5,526 | 44 / 541 / 2,418 |
| 65 | 355,311 | 118 | 937 | 8,692 | 55 / 658 / 2,415 |
| 70 | 362,291 | 102 | 686 | 13,027 | 51 / 518 / 2,396 |
| 75 | 357,965 | 91 | 732 | 12,867 | 45 / 462 / 1,107 |
| 80 | 343,531 | 100 | 799 | 20,686 | 59 / 557 / 1,492 |
| 85 | 349,514 | 184 | 1,587 | 20,482 | 92 / 1,785 / 5,000 |
| 90 | 349,410 | 157 | 1,300 | 8,410 | 76 / 1,020 / 2,324 |
| 95 | 20,238 | 279 | 634 | 4,805 | 53 / 391 / 437 |

The delay is still worst after the zone's return, and has not recovered 10 s later. The bare chain, which avoids that zone, rises with it, so the surviving machines' tunnels
are full: the slowest frames wait for commits on machines that send nearly twice the median's segments. Two zones must carry one and a half times their load, and they had no such
slack before the cut. Budgets cannot fix that. Either fewer bytes must cross the network, or admission must keep that slack.

## Second run: c1ef9038, `browser_crowd`

100,000 browsers with TLS join one channel of 40 kbit/s within 5 s, beside 200 other channels, and one edge goes silent 10 s later. All were admitted.

| The crowd's channel | Join p99, ms | Added p50 / p99 / p99.9, ms | Five bare hops | Generators' longest gap: half / 90% / last, ms | Stalls | Edge cores |
| --- | --- | --- | --- | --- | --- | --- |
| 30 frames a second | 1,101 | 148 / 1,772 / 2,990 | 51 / 1,604 / 3,121 | 976 / 2,963 / 7,815 | 17,934 | 24.4 |
| 5 frames a second | 466 | 122 / 625 / 3,052 | 24 / 362 / 2,818 | 509 / 664 / 5,723 | 4,180 | 16.5 |

Each load machine received 54,000 small frames a second in the first row, which filled its tunnel: the bare chain's p99 rose from 60 ms to over 1 s. The second row was
run to take that out, and is no pass either. There, one load machine with 1.6 of its 4 cores stolen was in the worst hop of 21 of the 22 slowest sampled frames, and 90% of the generators had no gap over
664 ms, the edge's failure included. The other channels share those load machines, so neither run shows that they are unaffected. The next attempt needs the crowd on machines of its own.

## Third run: the first version of the one log, `peak_replacement`

With [forced takeovers](one-log.md) instead of successors, and before the later recovery rules. Another set of machines, and the same faults. **143 stalls and 5 needless suspensions,** the latter all at one merger
while the channels were still starting. The p50, p99 and p99.9 are 2.0, 1.4 and 1.2 times those of five hops, and level with those of eight.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 28 / 223 / 640 | Gap 4,092 |
| The limit: 5 bare hops | 14 / 155 / 520 | 1,889 |
| The limit: 8 bare hops | 26 / 235 / 780 | 3,957 |

| Figure | Value |
| --- | --- |
| `violation_count` | 148 |
| `acked_unit_count` | 19,201,113 |
| `admitted_channel_count` | 2,000 |
| `refused_channel_count` | 0 |
| `suspended_channel_count` | 5 |
| `ended_channel_count` | 0 |
| `peak_viewer_count` | 12,000 |
| `viewer_refusal_count` | 0 |
| `viewer_disconnect_count` | 1 |
| `fallback_ratio` | 2.43418182e-05 |
| `worst_channel_added_delay_p99_ms` | 5,017.6 |
| `admission_max_ms` | 2,719.94 |
| `join_p99_ms` | 896 |
| `channels_per_core` | 25.4667481 |
| `peer_mbit_s` | 54,291.523 |
| `cross_zone_mbit_s` | 36,538.194 |
| `false_alarm_count` | 12,039 |
| `hedge_count` | 2,113 |
| `cancelled_hedge_count` | 1,117 |
| `leadership_count` | 474 |
| `planned_move_count` | 4,998 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 597 nodes after their start, s | 1.8 / 1.8 / 1.8 |
| Each load generator's p99.9, ms | 486 / 632 / 3,809 |
| Each load generator's longest gap, ms | 545 / 952 / 4,092 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.6 / 5.2 | 4.3 | 0; 0 |
| Publisher to ingest | 2.3 / 7.0 / 22.7 | 21.4 | 2; 9 |
| Ingest to leader | 2.4 / 7.5 / 28.3 | 27.8 | 0; 28 |
| Leader to processor | 2.0 / 6.8 / 30.4 | 41.8 | 1; 59 |
| Video stage, with its work | 158.7 / 164.7 / 166.6 | 163.2 | 0; 5 |
| Processor to leader | 2.6 / 10.3 / 49.2 | 55.0 | 1; 69 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 5.0 | 0; 7 |
| Commit: to a follower's disk and back | 7.9 / 15.2 / 45.6 | 52.8 | 1; 69 |
| Leader to edge, with relays | 2.0 / 8.3 / 36.8 | 45.0 | 0; 32 |
| Edge to viewer | 1.6 / 7.3 / 47.3 | 163.6 | 7; 123 |

| Role | Processes | Cores | Main thread, % (half / 90% / largest): computing | In the kernel, mostly sending | Waiting for a core | Waiting for input | Disk writes, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| audio | 122 | 13.6 | 8 / 9 / 11 | 3 / 6 / 8 | 4 / 8 / 12 | 85 / 89 / 91 | 0.0 |
| coordinator | 3 | 0.5 | 13 / 14 / 14 | 7 / 7 / 7 | 6 / 7 / 7 | 75 / 84 / 84 | 0.0 |
| edge | 103 | 13.8 | 6 / 8 / 10 | 7 / 9 / 11 | 4 / 8 / 14 | 83 / 87 / 93 | 0.0 |
| ingest | 58 | 8.9 | 8 / 10 / 14 | 8 / 10 / 11 | 4 / 9 / 12 | 80 / 89 / 94 | 0.0 |
| merger | 240 | 50.7 | 10 / 12 / 17 | 7 / 9 / 11 | 4 / 9 / 15 | 79 / 84 / 88 | 35.7 |
| shard | 112 | 22.8 | 0 / 0 / 4 | 0 / 0 / 2 | 0 / 0 / 7 | 100 / 100 / 100 | 0.0 |
| video | 58 | 10.7 | 14 / 15 / 16 | 5 / 6 / 8 | 4 / 9 / 15 | 78 / 81 / 84 | 0.0 |

| Machines (half / 90% / largest) | Busy cores | Of those, in none of these processes | Waiting for the disk | Stolen cores | Longest pause, ms | TCP segments sent a second | Connections opened a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With nodes: 200 | 1.94 / 2.28 / 2.61 | 1.46 / 1.71 / 1.92 | 0.17 / 0.30 / 0.37 | 0.62 / 1.53 / 3.91 | 0 / 48 / 143 | 87,725 / 121,473 / 176,707 | 1 / 7 / 16 |
| Load: 56 | 1.46 / 1.62 / 2.08 | 1.06 / 1.20 / 1.44 | 0.00 / 0.00 / 0.00 | 0.35 / 0.72 / 1.48 | 25 / 69 / 105 | 42,921 / 43,814 / 48,950 | 2 / 4 / 129 |

Half of the load generators had no gap over 545 ms. The last ones were last for the same reason as before: two load machines and three machines with over a quarter of their time stolen or the most traffic.

## Third run: the same commit, `peak_zone_loss`

**14,062 violations:** 3,590 stalls, 306 needless suspensions, 68 tracks that stayed raw, and 10,098 units that the checker reported as skipped after a takeover. No broadcast ended, and the audit found all 13,541,562
acknowledged units on two disks.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 59 / 1,290 / 4,137 | Gap 12,342 |
| The limit: 5 bare hops | 29 / 780 / 2,566 | 5,925 |
| The limit: 8 bare hops | 59 / 1,082 / 2,654 | 4,130 |

| Figure | Value |
| --- | --- |
| `violation_count` | 14,062 |
| `acked_unit_count` | 13,541,562 |
| `admitted_channel_count` | 2,000 |
| `refused_channel_count` | 0 |
| `suspended_channel_count` | 243 |
| `ended_channel_count` | 0 |
| `peak_viewer_count` | 12,000 |
| `viewer_refusal_count` | 0 |
| `viewer_disconnect_count` | 64 |
| `fallback_ratio` | 0.00119322825 |
| `worst_channel_added_delay_p99_ms` | 10,076.16 |
| `admission_max_ms` | 2,006.21 |
| `join_p99_ms` | 506.88 |
| `channels_per_core` | 21.5102044 |
| `peer_mbit_s` | 57,981.223 |
| `cross_zone_mbit_s` | 37,329.729 |
| `false_alarm_count` | 17,286 |
| `hedge_count` | 14,406 |
| `cancelled_hedge_count` | 2,809 |
| `leadership_count` | 1,610 |
| `planned_move_count` | 5,070 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.7 / 6.6 | 0.5 | 0; 0 |
| Publisher to ingest | 3.1 / 10.4 / 39.7 | 45.0 | 0; 8 |
| Ingest to leader | 3.8 / 16.5 / 128.8 | 234.1 | 0; 30 |
| Leader to processor | 4.0 / 25.2 / 260.3 | 308.9 | 0; 16 |
| Video stage, with its work | 159.0 / 165.1 / 173.2 | 183.3 | 0; 0 |
| Processor to leader | 5.3 / 39.5 / 265.0 | -9.6 | 0; 9 |
| Waiting for audio, with its work | 0.0 / 0.0 / 27.7 | 13.4 | 0; 1 |
| Commit: to a follower's disk and back | 12.3 / 47.2 / 428.3 | 1046.5 | 0; 113 |
| Leader to edge, with relays | 5.0 / 41.7 / 347.3 | 403.1 | 0; 44 |
| Edge to viewer | 2.9 / 29.4 / 266.1 | 311.9 | 0; 32 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest |
| --- | --- | --- | --- | --- | --- |
| 0 | 16,723 | 20 | 34 | 441 | 9 / 73 / 336 |
| 5 | 82,459 | 26 | 72 | 616 | 11 / 106 / 332 |
| 10 | 141,209 | 29 | 102 | 675 | 14 / 116 / 712 |
| 15 | 201,085 | 34 | 140 | 1,056 | 16 / 125 / 492 |
| 20 | 258,121 | 35 | 162 | 983 | 18 / 191 / 935 |
| 25 | 348,692 | 40 | 202 | 2,033 | 21 / 173 / 478 |
| 30 | 360,230 | 37 | 188 | 2,575 | 20 / 195 / 605 |
| 35 | 359,908 | 34 | 196 | 1,304 | 20 / 210 / 758 |
| 40 | 359,338 | 33 | 265 | 1,009 | 19 / 309 / 912 |
| 45 | 360,083 | 33 | 242 | 3,624 | 19 / 519 / 1,380 |
| 50 | 360,473 | 29 | 285 | 2,097 | 16 / 403 / 694 |
| 55 | 354,745 | 73 | 712 | 3,867 | 29 / 485 / 1,242 |
| 60 | 357,388 | 68 | 589 | 6,080 | 31 / 534 / 1,463 |
| 65 | 357,624 | 62 | 463 | 3,799 | 25 / 469 / 1,101 |
| 70 | 360,785 | 67 | 589 | 7,413 | 25 / 519 / 1,201 |
| 75 | 354,033 | 59 | 530 | 4,962 | 26 / 420 / 1,008 |
| 80 | 347,461 | 93 | 625 | 5,096 | 51 / 741 / 1,817 |
| 85 | 350,626 | 191 | 1,413 | 7,537 | 90 / 2,654 / 5,925 |
| 90 | 367,803 | 141 | 1,577 | 12,629 | 77 / 1,474 / 4,344 |
| 95 | 23,887 | 435 | 1,165 | 10,865 | 50 / 651 / 706 |

**Takeovers fed the congestion.** Every channel kept two running replicas, yet the coordinator's log, which is rate limited, has 111 takeovers for a slow majority and 30 for a silent one, and 64 cuts. Each copied a log's head over the
links whose queues had caused it. In the run with replacement, the paused coordinator woke and planned 45 more from its stale probes. No simulator profile had shown either.

The checker counted every gap after a splice, also one that a suspension had rejected, and the one example that was looked at ends at a keyframe as those do. The record cannot show that all were such gaps. A simulated run with congested links then
did lose units, as [the one log's entry](one-log.md) describes. Their fixes, and the [planner's rules for congestion](takeover-planner.md), have not run at this size.

## Fourth run: 31385f17, with the recovery rules

**`peak_zone_loss`: 3,798 violations,** 3,571 of them stalls, and no skipped unit. 114 channels were suspended and one ended. There were 14 takeovers, where the third run had logged 141. The zone was cut off from 56 to 81 s.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 40 / 1,853 / 19,415 | Gap 23,280 |
| The limit: 5 bare hops | 20 / 501 / 4,140 | 8,516 |
| The limit: 8 bare hops | 35 / 892 / 4,173 | 7,713 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.6 / 5.4 | 0.5 | 0; 0 |
| Publisher to ingest | 3.0 / 9.1 / 29.9 | 1219.6 | 0; 38 |
| Ingest to leader | 3.3 / 11.7 / 69.8 | 359.1 | 0; 7 |
| Leader to processor | 2.9 / 13.8 / 106.6 | 180.5 | 0; 2 |
| Video stage, with its work | 158.7 / 164.8 / 166.7 | 171.1 | 0; 0 |
| Processor to leader | 3.5 / 17.3 / 137.1 | -15.4 | 0; 0 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.4 | 15.5 | 0; 0 |
| Commit: to a follower's disk and back | 11.0 / 35.8 / 653.6 | 3300.4 | 0; 157 |
| Leader to edge, with relays | 3.3 / 19.5 / 150.6 | 353.3 | 0; 8 |
| Edge to viewer | 2.2 / 16.7 / 215.6 | 612.3 | 0; 24 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest |
| --- | --- | --- | --- | --- | --- |
| 0 | 24,587 | 16 | 26 | 309 | 8 / 60 / 285 |
| 5 | 83,648 | 20 | 41 | 372 | 8 / 47 / 130 |
| 10 | 142,548 | 24 | 61 | 675 | 10 / 104 / 530 |
| 15 | 201,742 | 25 | 76 | 646 | 12 / 100 / 240 |
| 20 | 258,573 | 27 | 87 | 566 | 13 / 124 / 371 |
| 25 | 349,467 | 28 | 118 | 669 | 16 / 147 / 428 |
| 30 | 358,816 | 29 | 163 | 1,151 | 16 / 200 / 809 |
| 35 | 361,469 | 25 | 97 | 1,356 | 13 / 111 / 823 |
| 40 | 359,462 | 26 | 142 | 793 | 14 / 159 / 499 |
| 45 | 360,812 | 26 | 90 | 737 | 13 / 108 / 416 |
| 50 | 359,364 | 28 | 109 | 1,405 | 14 / 87 / 261 |
| 55 | 357,388 | 44 | 252 | 2,622 | 20 / 164 / 485 |
| 60 | 357,001 | 49 | 239 | 4,760 | 21 / 140 / 394 |
| 65 | 358,103 | 45 | 281 | 7,241 | 19 / 161 / 584 |
| 70 | 358,412 | 43 | 230 | 12,388 | 18 / 98 / 354 |
| 75 | 359,044 | 39 | 217 | 12,571 | 17 / 95 / 344 |
| 80 | 344,179 | 49 | 265 | 24,095 | 26 / 225 / 3,995 |
| 85 | 343,602 | 111 | 1,362 | 26,170 | 64 / 4,132 / 8,516 |
| 90 | 359,748 | 86 | 1,556 | 28,887 | 62 / 2,908 / 6,886 |
| 95 | 36,709 | 5,140 | 6,676 | 31,870 | 64 / 1,491 / 2,846 |
| 100 | 1,310 | 15,565 | 17,039 | 28,320 |  |

The cut itself now costs a median of 45 ms, but the return still collapses. Of the links that fell silent after it, 72% were between survivors, and six machines were in most of those. They were near their limit already:
machine 128 had a video processor, an edge, and a merger with nine inherited leaderships. At the return, each had to send every returning follower its head at once, and 700 handovers began 3 s later.
Followers that were only slow then made leaders resign; one channel went through 15 terms in 10 s.

**`beyond_peak`: 4,870 violations.** All 6,000 channels were admitted, 1,108 were then suspended and 342 ended. The veto on busy networks never fired, although a bare hop took 15 ms.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 136 / 1,106 / 3,031 | Gap 5,520 |
| The limit: 5 bare hops | 75 / 360 / 749 | 1,162 |
| The limit: 8 bare hops | 132 / 552 / 1,431 | 2,557 |

| Machines (half / 90% / largest) | Busy cores | Of those, in none of these processes | Waiting for the disk | Stolen cores | Longest pause, ms | TCP segments sent a second | Connections opened a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With nodes: 200 | 2.77 / 3.22 / 3.55 | 1.91 / 2.22 / 2.40 | 0.23 / 0.41 / 0.52 | 0.37 / 1.63 / 3.07 | 0 / 29 / 192 | 124,771 / 143,039 / 170,266 | 1 / 2 / 5 |
| Load: 56 | 2.11 / 2.48 / 2.76 | 1.46 / 1.74 / 1.93 | 0.00 / 0.00 / 0.00 | 0.19 / 0.87 / 1.43 | 0 / 39 / 122 | 66,923 / 68,998 / 72,290 | 14 / 36 / 160 |

Its 56 Gbit/s are hardly more than the 51 of 2,000 channels, but the median machine sent 125,000 TCP segments a second instead of 87,000. These machines run out of packets before bytes.

## Fifth run: 53e69d04, with standbys, home zones and idle links

These changes ran together, so the table cannot say what each gains; their own entries have that from the simulator and one machine. The machines were other ones than in the fourth run, with as much steal.

| Scenario | Added delay, ms | Five bare hops | Longest gap; bare delay | Violations | Suspended; ended | Gbit/s between nodes; across zones; to disks |
| --- | --- | --- | --- | --- | --- | --- |
| `peak_replacement` | 26 / 141 / 440 | 10 / 131 / 483 | 2,223; 2,229 | 52 | 0; 0 | 42; 15; 25 |
| `peak_zone_loss` | 34 / 394 / 1,597 | 13 / 129 / 283 | 3,601; 655 | 797 | 59; 25 | 48; 24; 33 |
| `beyond_peak` | 42 / 366 / 1,341 | 19 / 188 / 498 | 3,385; 1,048 | 439 | 0; 0 | 49; 18; 30 |

- **Two payload copies saved a fifth of the disk writes, not a third:** 30 instead of 38 Gbit/s with 6,000 channels. A leader sent entries to its standby 0.5 to 0.6 times a channel-second, since real commits vary more than simulated ones. I first read the zone run's 33 Gbit/s as no saving at all, but there the standbys that became holders copied the history.
- The return of the zone no longer collapses: the median p99 was 387 ms in its first 5 s and 109 ms from 12 s on, against 60 to 96 before the cut.
- All 25 ended channels were on two mergers of one machine, beside a busy edge and with 1.6 cores stolen. With the zone away they had two replicas and did not move, although 160 mergers were a fifth busy.
- Machines with an edge sent 540 Mbit/s on average and up to 1,090, and the others about 250. 33 of the 81 Gbit/s went to viewers.
- All 6,000 channels were carried. 541 of that run's 601 slowest sampled frames were late between an edge and one of two load machines, which had half of their time stolen.
- The audit of the replacement run found two synced payloads for all 19,202,269 acknowledged units.

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.7 / 6.6 | 7.5 | 1; 6 |
| Publisher to ingest | 2.7 / 5.7 / 20.5 | 28.3 | 0; 23 |
| Ingest to leader | 1.9 / 4.8 / 13.5 | 8.3 | 0; 10 |
| Leader to processor | 1.5 / 4.5 / 14.3 | 10.3 | 1; 18 |
| Video stage, with its work | 159.2 / 165.2 / 167.9 | 160.0 | 0; 3 |
| Processor to leader | 1.9 / 6.3 / 19.1 | 14.1 | 0; 22 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 0.6 | 0; 0 |
| Commit: to a follower's disk and back | 8.1 / 17.0 / 43.9 | 21.0 | 0; 39 |
| Leader to edge, with relays | 1.6 / 5.1 / 16.5 | 15.5 | 0; 28 |
| Edge to viewer | 1.8 / 6.5 / 64.8 | 165.2 | 5; 281 |

## Sixth run: 81031fae, with subscriptions by name and relief during an outage

**`peak_replacement`: one violation.** The most watched channel stalled for 2,084 ms at 25 s, in the warm-up, while its audience joined. It was one viewer's join on a congested load machine: each redirect closed its hedges and began a new handshake.
After the warm-up the longest gap was 852 ms, 371 ms above the bare chain's longest delay. No unit fell back, the worst channel's p99 was 1,608 ms, and the audit found two synced payloads for all 19,202,269 acknowledged units.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 24 / 105 / 279 | Gap 852 |
| The limit: 5 bare hops | 9 / 74 / 177 | 481 |
| The limit: 8 bare hops | 16 / 98 / 198 | 484 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 597 nodes after their start, s | 1.2 / 1.2 / 1.2 |
| Each load generator's p99.9, ms | 202 / 412 / 1,244 |
| Each load generator's longest gap, ms | 447 / 488 / 852 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.6 / 5.2 | 3.4 | 0; 8 |
| Publisher to ingest | 2.7 / 6.3 / 19.2 | 17.9 | 1; 33 |
| Ingest to leader | 1.7 / 4.6 / 14.7 | 19.1 | 1; 23 |
| Leader to processor | 1.3 / 3.9 / 13.0 | 13.3 | 0; 18 |
| Video stage, with its work | 159.0 / 165.0 / 167.7 | 159.0 | 0; 0 |
| Processor to leader | 1.6 / 5.6 / 18.0 | 15.3 | 0; 21 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 1.1 | 0; 3 |
| Commit: to a follower's disk and back | 7.2 / 15.0 / 40.2 | 32.8 | 0; 96 |
| Leader to edge, with relays | 1.3 / 4.4 / 17.8 | 24.6 | 1; 46 |
| Edge to viewer | 1.5 / 6.4 / 40.7 | 66.5 | 2; 171 |

| Role | Processes | Cores | Main thread, % (half / 90% / largest): computing | In the kernel, mostly sending | Waiting for a core | Waiting for input | Disk writes, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| audio | 122 | 10.0 | 6 / 8 / 9 | 2 / 3 / 6 | 1 / 4 / 8 | 91 / 93 / 94 | 0.0 |
| audit | 240 | 2.5 | 1 / 1 / 1 | 0 / 1 / 1 | 0 / 1 / 2 | 99 / 99 / 99 | 0.1 |
| coordinator | 3 | 0.6 | 13 / 15 / 15 | 7 / 8 / 8 | 6 / 6 / 6 | 73 / 91 / 91 | 0.0 |
| edge | 103 | 10.6 | 5 / 6 / 9 | 5 / 7 / 9 | 1 / 5 / 9 | 88 / 92 / 95 | 0.0 |
| ingest | 58 | 6.4 | 5 / 8 / 9 | 5 / 7 / 9 | 2 / 5 / 7 | 88 / 91 / 93 | 0.0 |
| merger | 240 | 48.5 | 8 / 11 / 16 | 6 / 8 / 10 | 2 / 6 / 11 | 83 / 88 / 90 | 25.4 |
| shard | 112 | 23.9 | 0 / 0 / 3 | 0 / 0 / 2 | 0 / 1 / 7 | 100 / 100 / 100 | 0.0 |
| video | 58 | 10.0 | 14 / 17 / 19 | 3 / 5 / 7 | 3 / 7 / 11 | 80 / 83 / 95 | 0.0 |

| Machines (half / 90% / largest) | Busy cores | Of those, in none of these processes | Waiting for the disk | Stolen cores | Longest pause, ms | TCP segments sent a second | Connections opened a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With nodes: 200 | 1.70 / 2.10 / 2.47 | 1.26 / 1.56 / 1.83 | 0.20 / 0.31 / 0.42 | 0.35 / 1.39 / 2.71 | 0 / 25 / 85 | 63,208 / 93,938 / 122,765 | 1 / 4 / 14 |
| Load: 56 | 1.55 / 1.92 / 2.10 | 1.14 / 1.38 / 1.57 | 0.00 / 0.00 / 0.00 | 0.25 / 1.13 / 1.43 | 0 / 41 / 51 | 43,058 / 44,106 / 49,275 | 2 / 7 / 131 |

The last ones were on machines with 1 to 2.2 cores stolen. One load machine had 100 of the 424 slowest frames.

**`peak_zone_loss`: 355 stalls and 7 suspended channels,** none ended. Fallback was 0.012%, and the worst channel's p99 3,072 ms. The zone was cut off from 53 to 78 s.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 31 / 325 / 1,275 | Gap 3,287 |
| The limit: 5 bare hops | 12 / 131 / 696 | 1,722 |
| The limit: 8 bare hops | 21 / 168 / 411 | 2,109 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest | Machines (half / 90% / largest): Mbit/s | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 24,083 | 15 | 25 | 324 | 6 / 33 / 233 |  |  |
| 5 | 83,165 | 18 | 36 | 382 | 7 / 42 / 144 |  |  |
| 10 | 142,387 | 19 | 48 | 437 | 8 / 59 / 271 |  |  |
| 15 | 198,891 | 21 | 65 | 491 | 8 / 66 / 187 |  |  |
| 20 | 257,978 | 21 | 72 | 755 | 8 / 88 / 408 |  |  |
| 25 | 349,306 | 24 | 69 | 1,092 | 10 / 107 / 531 |  |  |
| 30 | 359,923 | 22 | 69 | 492 | 8 / 100 / 328 | 415 / 638 / 868 | 64,901 / 92,683 / 119,715 |
| 35 | 360,211 | 21 | 62 | 786 | 8 / 91 / 276 | 416 / 631 / 811 | 62,927 / 91,684 / 112,788 |
| 40 | 359,779 | 21 | 70 | 481 | 8 / 83 / 243 | 392 / 636 / 820 | 62,803 / 91,712 / 115,213 |
| 45 | 360,290 | 21 | 64 | 417 | 8 / 84 / 276 | 410 / 644 / 829 | 62,815 / 92,577 / 116,434 |
| 50 | 351,985 | 21 | 61 | 716 | 9 / 83 / 324 | 401 / 650 / 869 | 63,334 / 92,221 / 119,703 |
| 55 | 365,619 | 46 | 224 | 3,418 | 17 / 117 / 438 | 551 / 1,052 / 1,331 | 96,108 / 145,952 / 175,832 |
| 60 | 360,174 | 43 | 148 | 701 | 15 / 98 / 292 | 513 / 1,073 / 1,354 | 89,764 / 147,406 / 180,061 |
| 65 | 360,761 | 36 | 149 | 1,152 | 14 / 94 / 322 | 413 / 1,002 / 1,312 | 79,229 / 136,032 / 174,343 |
| 70 | 359,326 | 36 | 165 | 746 | 14 / 127 / 470 | 385 / 954 / 1,243 | 72,409 / 131,292 / 168,424 |
| 75 | 357,470 | 35 | 225 | 2,453 | 13 / 145 / 479 | 381 / 898 / 1,193 | 71,219 / 124,329 / 160,935 |
| 80 | 360,217 | 45 | 389 | 2,708 | 22 / 518 / 1,722 | 472 / 1,000 / 1,379 | 92,515 / 143,753 / 190,515 |
| 85 | 361,610 | 33 | 236 | 3,545 | 16 / 228 / 1,522 | 441 / 979 / 1,397 | 86,818 / 136,801 / 185,445 |
| 90 | 359,080 | 30 | 149 | 1,519 | 14 / 146 / 1,534 |  |  |
| 95 | 15,496 | 72 | 129 | 2,365 | 14 / 821 / 986 |  |  |

## Seventh run: c475eef2, without history copies in an outage, and with quick hedges

The tunnels of two machines reached only some of the others during both runs, so these had two further, partial failures.

**`peak_zone_loss`: 36 stalls in three channels, and no suspension.** Fallback was 0.002%. The zone was cut off from 56 to 81 s.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 30 / 193 / 620 | Gap 5,257 |
| The limit: 5 bare hops | 14 / 70 / 126 | 468 |
| The limit: 8 bare hops | 22 / 93 / 160 | 542 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 597 nodes after their start, s | 1.4 / 1.5 / 1.5 |
| Each load generator's p99.9, ms | 584 / 727 / 3,584 |
| Each load generator's longest gap, ms | 874 / 1,183 / 5,257 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.7 / 4.5 | 1.7 | 0; 1 |
| Publisher to ingest | 2.7 / 7.2 / 19.7 | 12.4 | 0; 7 |
| Ingest to leader | 2.4 / 6.8 / 19.4 | 26.4 | 0; 14 |
| Leader to processor | 2.0 / 6.5 / 21.4 | 36.0 | 0; 13 |
| Video stage, with its work | 158.3 / 164.4 / 166.0 | 159.7 | 0; 1 |
| Processor to leader | 2.4 / 8.5 / 28.5 | 49.9 | 0; 23 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 0.5 | 0; 0 |
| Commit: to a follower's disk and back | 7.9 / 20.9 / 63.2 | 120.5 | 0; 78 |
| Leader to edge, with relays | 2.2 / 7.7 / 24.1 | 27.5 | 0; 12 |
| Edge to viewer | 2.2 / 7.5 / 28.9 | 51.0 | 0; 11 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest | Machines (half / 90% / largest): Mbit/s | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 25,173 | 15 | 25 | 428 | 7 / 49 / 7,474 |  |  |
| 5 | 84,951 | 17 | 35 | 414 | 8 / 39 / 2,791 |  |  |
| 10 | 144,463 | 19 | 47 | 402 | 9 / 46 / 124 |  |  |
| 15 | 204,324 | 21 | 56 | 424 | 10 / 50 / 266 |  |  |
| 20 | 260,043 | 22 | 61 | 510 | 10 / 48 / 270 |  |  |
| 25 | 349,298 | 23 | 62 | 466 | 11 / 53 / 262 |  |  |
| 30 | 359,998 | 23 | 63 | 335 | 11 / 46 / 162 | 433 / 631 / 729 | 66,314 / 90,597 / 103,938 |
| 35 | 359,968 | 22 | 63 | 278 | 11 / 48 / 148 | 426 / 617 / 733 | 65,895 / 89,277 / 102,534 |
| 40 | 360,010 | 22 | 71 | 312 | 11 / 55 / 128 | 444 / 625 / 730 | 66,925 / 89,992 / 102,606 |
| 45 | 360,069 | 22 | 64 | 282 | 11 / 51 / 259 | 442 / 620 / 731 | 65,128 / 88,554 / 102,757 |
| 50 | 360,074 | 21 | 75 | 298 | 11 / 55 / 155 | 447 / 629 / 738 | 66,369 / 89,450 / 103,114 |
| 55 | 358,265 | 41 | 241 | 2,081 | 17 / 80 / 199 | 367 / 813 / 969 | 72,020 / 120,931 / 143,201 |
| 60 | 360,709 | 36 | 101 | 5,247 | 16 / 63 / 131 | 384 / 921 / 1,116 | 74,408 / 135,855 / 161,421 |
| 65 | 360,041 | 36 | 118 | 495 | 16 / 78 / 178 | 385 / 913 / 1,104 | 73,010 / 130,064 / 156,561 |
| 70 | 360,337 | 32 | 84 | 324 | 14 / 60 / 153 | 383 / 924 / 1,105 | 71,085 / 128,783 / 154,420 |
| 75 | 360,197 | 31 | 95 | 282 | 15 / 63 / 148 | 384 / 922 / 1,093 | 71,699 / 129,396 / 152,984 |
| 80 | 358,462 | 43 | 148 | 918 | 20 / 112 / 468 | 393 / 943 / 1,128 | 80,752 / 137,704 / 169,797 |
| 85 | 360,938 | 35 | 116 | 792 | 18 / 82 / 237 | 375 / 907 / 1,086 | 76,723 / 131,030 / 162,392 |
| 90 | 360,438 | 30 | 84 | 629 | 16 / 68 / 165 |  |  |
| 95 | 13,493 | 29 | 70 | 228 | 15 / 71 / 95 |  |  |

| From, s | Input, Gbit/s | To processors, Gbit/s | Results, Gbit/s | Appends, Gbit/s | History, Gbit/s | To edges, Gbit/s | Elections | Substitutions | Hedges | Moved tracks | Off avoided nodes | For locality | For balance | Admitted viewers | Subscriptions | At its end (half / 90% / largest): viewers of an edge | Leaderships of a merger | Network delay, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 5.2 | 8.4 | 8.1 | 11.7 | 0.2 | 8.6 | 4 | 2,911 | 117 | 86 | 73 | 13 | 0 | 199 | 33 | 116 / 136 / 154 | 8 / 9 / 12 | 0 / 1 / 18 |
| 35 | 5.2 | 8.4 | 8.1 | 11.6 | 0.2 | 8.3 | 18 | 2,790 | 45 | 39 | 0 | 39 | 0 | 143 | 69 | 116 / 137 / 154 | 8 / 9 / 12 | 0 / 0 / 5 |
| 40 | 5.2 | 8.4 | 8.1 | 11.8 | 0.1 | 8.3 | 11 | 2,871 | 187 | 28 | 0 | 25 | 3 | 76 | 29 | 116 / 137 / 158 | 8 / 9 / 12 | 0 / 1 / 12 |
| 45 | 5.2 | 8.3 | 8.1 | 11.7 | 0.2 | 8.1 | 12 | 2,641 | 65 | 138 | 0 | 12 | 126 | 16 | 25 | 116 / 137 / 158 | 8 / 9 / 10 | 0 / 1 / 15 |
| 50 | 5.2 | 8.4 | 8.1 | 11.7 | 0.2 | 8.1 | 5 | 2,395 | 114 | 2 | 0 | 2 | 0 | 15 | 21 | 116 / 139 / 158 | 8 / 9 / 10 | 0 / 0 / 7 |
| 55 | 5.3 | 8.8 | 7.7 | 11.7 | 2.5 | 9.9 | 831 | 3,973 | 5,067 | 143 | 124 | 2 | 24 | 4,600 | 5,136 | 175 / 206 / 239 | 12 / 14 / 16 | 0 / 2 / 9 |
| 60 | 5.2 | 8.0 | 7.6 | 11.2 | 0.1 | 10.4 | 28 | 2,276 | 106 | 19 | 15 | 4 | 0 | 8 | 114 | 174 / 206 / 239 | 12 / 14 / 21 | 0 / 2 / 15 |
| 65 | 5.2 | 8.2 | 7.8 | 11.2 | 0.0 | 10.1 | 31 | 2,972 | 295 | 0 | 0 | 0 | 0 | 4 | 95 | 174 / 206 / 239 | 12 / 14 / 18 | 0 / 2 / 18 |
| 70 | 5.2 | 8.1 | 7.8 | 11.2 | 0.0 | 10.1 | 7 | 2,593 | 91 | 0 | 0 | 0 | 0 | 12 | 31 | 174 / 207 / 239 | 12 / 14 / 18 | 0 / 1 / 24 |
| 75 | 5.2 | 8.1 | 7.8 | 11.2 | 0.0 | 10.0 | 15 | 2,542 | 122 | 0 | 0 | 0 | 0 | 2 | 43 | 174 / 207 / 239 | 12 / 14 / 16 | 0 / 1 / 8 |
| 80 | 5.2 | 8.0 | 7.6 | 11.8 | 0.8 | 10.1 | 101 | 4,729 | 416 | 2 | 0 | 2 | 0 | 17 | 210 | 175 / 207 / 239 | 11 / 13 / 14 | 0 / 2 / 35 |
| 85 | 5.2 | 8.0 | 7.5 | 12.3 | 1.8 | 10.1 | 305 | 3,500 | 83 | 185 | 0 | 199 | 0 | 22 | 475 | 174 / 204 / 239 | 9 / 11 / 12 | 0 / 2 / 39 |
| 90 | 5.2 | 8.1 | 7.8 | 12.0 | 2.7 | 10.1 | 195 | 4,930 | 68 | 281 | 0 | 270 | 2 | 4 | 306 | 172 / 204 / 239 | 8 / 10 / 11 | 0 / 1 / 22 |

The p99 was 66 ms before the cut, and 111 ms from 5 to 10 s after the return: 1.68 times as much, with a limit of 1.5. [Zone recovery](zone-recovery.md) has each change's gain, and the three channels.

**`peak_replacement`: 36 stalls, all on one load machine.** Only 82 of the 112 load generators reported, because the others waited for the audit's traces of a broken machine. The audit found two synced payloads for their 14.4 million units.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 21 / 103 / 404 | Gap 2,816 |
| The limit: 5 bare hops | 10 / 70 / 254 | 1,216 |
| The limit: 8 bare hops | 17 / 80 / 213 | 659 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 597 nodes after their start, s | 1.1 / 1.1 / 155.1 |
| Each load generator's p99.9, ms | 177 / 374 / 2,529 |
| Each load generator's longest gap, ms | 331 / 478 / 2,816 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.5 / 4.3 | 4.8 | 0; 1 |
| Publisher to ingest | 1.8 / 4.7 / 16.5 | 21.3 | 0; 15 |
| Ingest to leader | 1.7 / 4.2 / 12.0 | 11.0 | 0; 19 |
| Leader to processor | 1.4 / 3.7 / 11.0 | 7.8 | 0; 7 |
| Video stage, with its work | 158.3 / 164.3 / 165.8 | 158.5 | 0; 0 |
| Processor to leader | 1.7 / 4.8 / 15.6 | 15.3 | 0; 19 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 0.0 | 0; 0 |
| Commit: to a follower's disk and back | 6.2 / 14.9 / 42.2 | 33.0 | 0; 75 |
| Leader to edge, with relays | 1.6 / 4.2 / 13.5 | 25.3 | 0; 30 |
| Edge to viewer | 1.7 / 5.2 / 35.5 | 113.6 | 4; 159 |

| Role | Processes | Cores | Main thread, % (half / 90% / largest): computing | In the kernel, mostly sending | Waiting for a core | Waiting for input | Disk writes, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| audio | 122 | 10.4 | 7 / 8 / 11 | 2 / 4 / 5 | 1 / 5 / 9 | 90 / 92 / 94 | 0.0 |
| audit | 238 | 2.4 | 1 / 1 / 1 | 0 / 0 / 1 | 0 / 1 / 2 | 99 / 99 / 100 | 0.1 |
| coordinator | 3 | 0.5 | 11 / 12 / 12 | 7 / 8 / 8 | 4 / 9 / 9 | 79 / 85 / 85 | 0.0 |
| edge | 102 | 11.3 | 5 / 7 / 8 | 6 / 7 / 9 | 2 / 5 / 9 | 87 / 92 / 99 | 0.0 |
| ingest | 58 | 8.7 | 7 / 8 / 11 | 9 / 10 / 10 | 3 / 8 / 11 | 82 / 88 / 91 | 0.0 |
| merger | 238 | 56.2 | 9 / 11 / 18 | 7 / 9 / 11 | 3 / 7 / 12 | 81 / 85 / 99 | 25.2 |
| shard | 82 | 17.7 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 2 | 100 / 100 / 100 | 0.0 |
| video | 58 | 11.0 | 15 / 17 / 18 | 4 / 6 / 8 | 2 / 7 / 11 | 79 / 82 / 84 | 0.0 |

That load machine's tunnel was congested for 3 s. The new rule that replaces an unanswered hedge after 40 ms made each of its viewers open over 20 connections, which fed the congestion: the very storm that the retry
budget was to end, brought back by a fix for the zone's loss. Those replacements now have a budget too. On the other machines, the longest gap after the warm-up was 610 ms, and the slowest join took 455 ms instead of 2,234.

Shorter batching sleeps lowered the median from 2.6 to 2.1 times that of five bare hops, and raised the mergers' CPU time from 48 to 56 cores.

## Eighth run: 2289b128, the first without a violation

The host stole 0.15 cores of the median machine, half as much as before, which explains part of the gain. The logs of the first active coordinator's machine were too large to fetch, so the time of registration is missing.
Its pause shows in its successor's log, which declares down exactly the seven nodes that failed after 75 s.

**`peak_replacement`: no violation and no fallback.** The audit found two synced payloads for all 19,202,269 acknowledged units. The longest gap may be 1,144 ms, and one of 12,000 viewers exceeded that: its edge failed, and its load machine,
with 1.45 of 4 cores stolen, needed eight attempts to complete a connection. The next longest gap was 676 ms.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 17 / 94 / 189 | Gap 1,488 |
| The limit: 5 bare hops | 8 / 73 / 189 | 844 |
| The limit: 8 bare hops | 12 / 86 / 224 | 915 |

| Phase | Half / 90% / last |
| --- | --- |
| Each load generator's p99.9, ms | 143 / 195 / 335 |
| Each load generator's longest gap, ms | 294 / 475 / 1,488 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.4 / 4.6 | 5.8 | 2; 10 |
| Publisher to ingest | 1.5 / 3.8 / 17.6 | 14.0 | 1; 20 |
| Ingest to leader | 1.3 / 3.2 / 11.1 | 6.5 | 0; 9 |
| Leader to processor | 1.1 / 2.7 / 9.7 | 6.9 | 0; 15 |
| Video stage, with its work | 158.2 / 164.3 / 165.7 | 158.3 | 0; 0 |
| Processor to leader | 1.3 / 3.8 / 13.9 | 8.8 | 0; 18 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 0.1 | 0; 1 |
| Commit: to a follower's disk and back | 4.9 / 11.4 / 36.3 | 25.6 | 0; 87 |
| Leader to edge, with relays | 1.2 / 3.2 / 11.7 | 7.3 | 0; 12 |
| Edge to viewer | 1.4 / 4.3 / 44.4 | 60.5 | 3; 235 |

| Role | Processes | Cores | Main thread, % (half / 90% / largest): computing | In the kernel, mostly sending | Waiting for a core | Waiting for input | Disk writes, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| audio | 121 | 9.5 | 6 / 7 / 9 | 1 / 2 / 5 | 1 / 3 / 7 | 92 / 93 / 95 | 0.0 |
| audit | 239 | 2.3 | 1 / 1 / 2 | 0 / 0 / 1 | 0 / 1 / 2 | 99 / 99 / 99 | 0.1 |
| coordinator | 2 | 0.3 | 11 / 11 / 11 | 7 / 7 / 7 | 7 / 7 / 7 | 84 / 84 / 84 | 0.0 |
| edge | 103 | 10.8 | 5 / 7 / 8 | 5 / 8 / 9 | 1 / 3 / 10 | 89 / 92 / 97 | 0.0 |
| ingest | 58 | 8.3 | 7 / 8 / 11 | 8 / 9 / 10 | 2 / 5 / 6 | 84 / 87 / 93 | 0.0 |
| merger | 239 | 53.7 | 9 / 11 / 16 | 6 / 8 / 10 | 2 / 5 / 12 | 84 / 86 / 88 | 25.2 |
| shard | 112 | 24.1 | 0 / 0 / 3 | 0 / 0 / 2 | 0 / 0 / 6 | 100 / 100 / 100 | 0.0 |
| video | 58 | 10.5 | 15 / 17 / 19 | 3 / 5 / 8 | 2 / 5 / 10 | 80 / 84 / 95 | 0.0 |

| Machines (half / 90% / largest) | Busy cores | Of those, in none of these processes | Waiting for the disk | Stolen cores | Longest pause, ms | TCP segments sent a second | Connections opened a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With nodes: 199 | 1.82 / 2.10 / 2.58 | 1.33 / 1.57 / 1.88 | 0.26 / 0.46 / 0.55 | 0.14 / 0.96 / 2.45 | 0 / 0 / 57 | 62,542 / 93,459 / 117,374 | 2 / 5 / 8 |
| Load: 56 | 1.59 / 1.88 / 2.41 | 1.17 / 1.39 / 1.79 | 0.00 / 0.00 / 0.00 | 0.12 / 0.52 / 2.06 | 0 / 25 / 63 | 42,146 / 42,690 / 47,516 | 1 / 2 / 131 |

**`peak_zone_loss`: no violation, suspension or fallback.** The zone was cut off from 56 to 81 s. The longest gap exceeds 1 s, and the p99 was 67 ms before the cut and 113 ms from 5 to 10 s after the return: 1.69 times as much, with a limit of 1.5.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 21 / 172 / 530 | Gap 1,401 |
| The limit: 5 bare hops | 9 / 71 / 139 | 320 |
| The limit: 8 bare hops | 16 / 96 / 177 | 460 |

| Phase | Half / 90% / last |
| --- | --- |
| Each load generator's p99.9, ms | 515 / 563 / 1,004 |
| Each load generator's longest gap, ms | 971 / 1,045 / 1,401 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.5 / 4.3 | 3.0 | 0; 2 |
| Publisher to ingest | 2.2 / 5.0 / 17.5 | 13.3 | 1; 9 |
| Ingest to leader | 1.8 / 4.3 / 14.7 | 24.3 | 0; 29 |
| Leader to processor | 1.4 / 4.0 / 14.9 | 14.5 | 0; 11 |
| Video stage, with its work | 158.2 / 164.3 / 165.8 | 159.2 | 0; 1 |
| Processor to leader | 1.7 / 5.3 / 19.7 | 21.9 | 0; 25 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 0.6 | 0; 0 |
| Commit: to a follower's disk and back | 6.0 / 13.9 / 49.5 | 68.0 | 0; 95 |
| Leader to edge, with relays | 1.5 / 4.1 / 13.3 | 10.8 | 0; 7 |
| Edge to viewer | 1.6 / 5.0 / 30.3 | 23.8 | 0; 36 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest | Machines (half / 90% / largest): Mbit/s | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 25,853 | 13 | 21 | 219 | 6 / 28 / 258 |  |  |
| 5 | 86,092 | 14 | 35 | 194 | 6 / 32 / 154 |  |  |
| 10 | 146,041 | 15 | 42 | 306 | 7 / 34 / 100 |  |  |
| 15 | 205,541 | 16 | 53 | 339 | 7 / 42 / 98 |  |  |
| 20 | 260,332 | 17 | 69 | 355 | 8 / 63 / 225 |  |  |
| 25 | 349,211 | 19 | 90 | 570 | 9 / 78 / 251 |  |  |
| 30 | 360,199 | 18 | 85 | 369 | 9 / 87 / 279 | 409 / 637 / 859 | 60,795 / 92,975 / 122,512 |
| 35 | 359,870 | 18 | 75 | 362 | 8 / 74 / 220 | 406 / 631 / 846 | 61,363 / 91,343 / 120,147 |
| 40 | 360,257 | 17 | 66 | 392 | 8 / 64 / 302 | 436 / 637 / 851 | 63,864 / 91,869 / 119,994 |
| 45 | 360,127 | 16 | 64 | 422 | 8 / 61 / 187 | 374 / 639 / 855 | 62,551 / 92,036 / 121,549 |
| 50 | 360,172 | 16 | 45 | 225 | 8 / 45 / 257 | 373 / 642 / 854 | 62,968 / 91,736 / 120,650 |
| 55 | 358,391 | 26 | 85 | 1,395 | 10 / 67 / 246 | 366 / 889 / 1,156 | 69,885 / 126,544 / 162,019 |
| 60 | 361,236 | 24 | 92 | 520 | 10 / 58 / 124 | 372 / 939 / 1,216 | 70,138 / 132,131 / 166,753 |
| 65 | 359,359 | 23 | 75 | 329 | 9 / 50 / 134 | 373 / 933 / 1,218 | 69,234 / 130,199 / 165,324 |
| 70 | 360,386 | 23 | 94 | 632 | 9 / 78 / 320 | 373 / 943 / 1,227 | 69,094 / 131,564 / 166,277 |
| 75 | 359,859 | 21 | 119 | 765 | 9 / 80 / 223 | 374 / 934 / 1,236 | 70,076 / 130,274 / 167,833 |
| 80 | 359,924 | 27 | 127 | 970 | 12 / 107 / 295 | 382 / 945 / 1,237 | 77,488 / 136,465 / 171,839 |
| 85 | 359,641 | 23 | 131 | 660 | 10 / 71 / 170 | 369 / 912 / 1,198 | 75,474 / 132,055 / 168,326 |
| 90 | 360,866 | 19 | 93 | 501 | 9 / 65 / 150 |  |  |
| 95 | 12,785 | 19 | 51 | 196 | 8 / 68 / 79 |  |  |

**`beyond_peak`: all 6,000 channels, and no violation.** The slowest admission took 1,795 ms.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 27 / 129 / 402 | Gap 825 |
| The limit: 5 bare hops | 11 / 66 / 287 | 885 |
| The limit: 8 bare hops | 18 / 79 / 195 | 649 |

| Phase | Half / 90% / last |
| --- | --- |
| Each load generator's p99.9, ms | 187 / 338 / 1,152 |
| Each load generator's longest gap, ms | 403 / 648 / 825 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.2 / 1.0 / 8.9 | 4.5 | 0; 9 |
| Publisher to ingest | 3.4 / 7.6 / 20.4 | 16.2 | 0; 25 |
| Ingest to leader | 2.5 / 5.3 / 14.3 | 12.4 | 0; 33 |
| Leader to processor | 1.5 / 3.8 / 12.8 | 6.6 | 0; 18 |
| Video stage, with its work | 159.9 / 165.9 / 168.4 | 161.0 | 0; 3 |
| Processor to leader | 2.2 / 5.5 / 15.5 | 9.9 | 0; 20 |
| Waiting for audio, with its work | 0.0 / 0.0 / 0.1 | 0.8 | 0; 1 |
| Commit: to a follower's disk and back | 7.2 / 14.6 / 36.1 | 23.6 | 0; 78 |
| Leader to edge, with relays | 1.6 / 4.2 / 13.3 | 11.3 | 0; 38 |
| Edge to viewer | 2.2 / 8.1 / 54.4 | 120.5 | 0; 385 |

The crowd's run on those machines failed at its start, because the bundle for synthetic channels lacks the library that an edge loads for browsers.

## Ninth run: 9b5b0f4c, `browser_crowd`

`fleets/crowd.toml` on 256 machines of three cores: 106 edges, and the crowd on 120 load machines of its own. **1,356 stalls,** three of them in another channel.

| Delay, ms | p50 / p99 / p99.9 | Longest |
| --- | --- | --- |
| Tracksplit, beyond the stages' work | 225 / 499 / 1,403 | Gap 2,742 |
| The limit: 5 bare hops | 62 / 284 / 582 | 1,022 |
| The limit: 8 bare hops | 118 / 464 / 2,062 | 4,007 |

| Phase | Half / 90% / last |
| --- | --- |
| Registration of 155 nodes after their start, s | 1.4 / 1.4 / 1.4 |
| Each load generator's p99.9, ms | 573 / 681 / 2,785 |
| Each load generator's longest gap, ms | 550 / 595 / 2,742 |

| Hop of a frame, ms | p50 / p90 / p99 | Mean in the slowest 1% | Their worst hop: with a paused machine; otherwise |
| --- | --- | --- | --- |
| Load generator | 0.1 / 0.4 / 1.7 | 0.2 | 0; 0 |
| Publisher to ingest | 2.2 / 5.6 / 11.8 | 4.5 | 0; 0 |
| Ingest to leader | 2.2 / 9.9 / 210.1 | 315.2 | 0; 6 |
| Leader to processor | 7.3 / 30.6 / 177.3 | 123.5 | 0; 1 |
| Video stage, with its work | 159.0 / 164.9 / 174.2 | 160.9 | 0; 0 |
| Processor to leader | 11.5 / 40.4 / 130.0 | 103.9 | 0; 0 |
| Waiting for audio, with its work | 0.0 / 0.0 / 123.0 | 17.8 | 0; 0 |
| Commit: to a follower's disk and back | 9.7 / 62.5 / 294.7 | 310.1 | 0; 11 |
| Leader to edge, with relays | 7.9 / 29.7 / 123.4 | 84.4 | 0; 0 |
| Edge to viewer | 8.8 / 39.3 / 153.0 | 50.1 | 0; 0 |

| From, s | Frames a second | Median over generators and 100 ms: p50 | p99 | Longest, ms | 5 bare hops: p50 / p99 / longest | Machines (half / 90% / largest): Mbit/s | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 3,629 | 15 | 28 | 172 | 7 / 83 / 309 |  |  |
| 5 | 11,647 | 18 | 46 | 279 | 7 / 86 / 242 |  |  |
| 10 | 19,628 | 19 | 52 | 225 | 7 / 57 / 254 |  |  |
| 15 | 24,082 | 19 | 52 | 351 | 7 / 53 / 171 |  |  |
| 20 | 24,142 | 17 | 36 | 205 | 7 / 54 / 194 |  |  |
| 25 | 24,111 | 17 | 36 | 143 | 7 / 51 / 178 |  |  |
| 30 | 24,106 | 19 | 46 | 121 | 8 / 44 / 109 | 61 / 169 / 253 | 11,279 / 30,133 / 48,335 |
| 35 | 24,104 | 21 | 63 | 173 | 9 / 46 / 100 | 62 / 171 / 255 | 11,674 / 29,975 / 49,770 |
| 40 | 1,275,102 | 174 | 276 | 1,532 | 41 / 325 / 679 | 148 / 224 / 322 | 57,814 / 69,386 / 85,752 |
| 45 | 3,036,991 | 283 | 410 | 2,039 | 84 / 330 / 1,022 | 192 / 252 / 344 | 87,406 / 96,712 / 110,841 |
| 50 | 3,047,676 | 230 | 358 | 2,147 | 85 / 294 / 859 | 195 / 254 / 347 | 89,213 / 101,735 / 114,727 |
| 55 | 3,025,185 | 238 | 379 | 2,641 | 69 / 238 / 799 | 192 / 251 / 334 | 88,661 / 100,653 / 111,658 |
| 60 | 3,063,672 | 206 | 346 | 2,504 | 86 / 309 / 730 | 202 / 253 / 358 | 95,814 / 107,765 / 116,285 |
| 65 | 3,009,030 | 183 | 293 | 3,062 | 92 / 325 / 870 | 199 / 243 / 370 | 96,182 / 110,166 / 119,744 |
| 70 | 3,042,125 | 211 | 321 | 4,214 | 86 / 301 / 942 |  |  |
| 75 | 199,077 | 211 | 292 | 3,079 | 89 / 247 / 356 |  |  |

All 100,000 were admitted. 95% had a frame within 333 ms, and 99% within 650. No gap that began at the edge's failure exceeded 1 s, and nine of the crowd's ten longest were on one load machine.

The other channels did change: their median went from 20 to about 100 ms. So did the bare chain's, from 8 to 85 ms, while the edges' loops were idle 80% of the time. Three million small frames a second fill the tunnels of the edges' machines,
and this layout puts the mergers and processors on those machines too. Edges on machines of their own were not tried.

## What stands in the way

The network of each machine, not its cores: the loops wait for input 80 to 90% of the time. 5.1 Gbit/s of sources become 42 between nodes, 15 of them across zones, and viewers take another 33.

- The longest gaps are those of viewers whose edge has failed. In a zone's loss, 4,000 of them connect at once, a third of their attempts go to dead addresses, and the median generator's worst viewer needs 971 ms.
- Without a zone, the busiest tenth of the machines sends over 900 Mbit/s, and the p99 is 1.1 to 1.8 times that before the cut even while nothing is copied. Those are machines with an edge. Placement does not know that a merger shares its machine with one.
  The returned zone gets its leaderships back within seconds, but no viewer moves back to it.
- The median is 2.1 times that of five bare hops, and 1.4 times that of the eight that a frame takes. The commit alone takes 5 of its 17 ms. The p99 is 1.3 times, and the p99.9 equal.
- 1,900 tracks still move in a run, most of them off avoided nodes and after replaced ones.
