# The edge's send path

**Goal:** 5,000 viewers per core at an added p99 of 40 ms, and 13,000 when 400 ms may be added. **The first is missed and
the second met.** With 19,200 viewers the edge reaches 2,550 at 29 ms, and 17,000 at 346 ms.

All figures are from loopback on a 32-core AMD EPYC guest that other builds and tests shared, so each has its load average.
On loopback the sender also runs the receiver's TCP input: 43% of its time in a profile of plain `send`.

## First roofline

`tools/send_roofline` sends one frame to 2,000 sockets (1,000 for the outer columns) 30 times a second. Microseconds of
sender CPU per send, polling readers, CUBIC, load 1, one run each:

| Method | 200 B | 10 kB | 64 kB |
| --- | --- | --- | --- |
| `send`, contiguous | 9.1 | 9.6 | 20.0 |
| `sendmsg`, two iovecs | | 8.7 | |
| io_uring send, 256 per submission | 9.5 | 9.4 | 18.9 |
| io_uring zero-copy send, registered buffer | 10.9 | 13.1 | 28.7 |
| `MSG_ZEROCOPY` | 13.9 | 13.8 | 32.0 |
| `sendfile` from a memfd | 10.7 | 12.4 | 19.7 |
| `send` with BBR / Reno | | 11.2 / 9.4 | |
| `send` with readers that block in epoll | | 16 to 20 | |

- The cost is per segment and spread thinly over the TCP stack: 4 µs with 100 cache-hot sockets, 7.5 µs with 4,000.
  System call entry is a few percent, so io_uring has nothing to save.
- Zero-copy sends lose, because loopback copies the pages anyway. On a real NIC they may win; that is unmeasured.
- The first guess was that `sendfile` would win by far, since it neither allocates nor copies. Looking up and referencing
  each 4 KiB page costs about as much: at 117 kB with slow readers it took 26 µs against 31 (load 30), and at 20 kB 11.0
  against 10.2.
- So one write per frame, at 9.5 µs, caps a core at 3,500 viewers. 5,000 needs two frames per write, and the first of them
  waits 33 ms. That leaves 7 ms for the whole cluster and the fan-out; no run here met both limits.
- Eleven frames per write, at 30 µs, seemed to cap a core at 12,200. The second design passes that.

## First design: a session per viewer

| Change | Its own effect |
| --- | --- |
| CUBIC on viewers' sockets | 11.2 to 9.6 µs per send (above) |
| Several threads share a large flush | One channel, 2,000 viewers, load 14: p99 77 to 26 ms with four threads, but 2,850 to 2,360 viewers per core |
| Writes by groups of bundles | The tables below. It replaced a timer per viewer before any measurement: a timer must wait two frame intervals to send two frames, a group only one |
| One joined buffer per group | Removes reference counting that was about 5% of a profile; not measurable end to end in this noise. Joining from the fifth viewer on cost 8.5% of a coalescing edge in copies and page faults, so it starts at the 25th |
| `WatchAccepted::write_interval` | See the failures |
| Polling audience threads in the benchmark | Waking them was 25% of a coalescing edge's profile, and 2.5% after. The peers' viewers poll too. Viewers per core with 19,200 viewers did not rise (6,330 before, 6,120 after) |

Threads rather than several event loops, because the kernel is 85% of the profile: the role stays single-threaded and
deterministic, and a channel keeps one subscription and one cache. Several loops were not built.

`fanout` shortened to 18 s: 19,200 viewers, 20 channels, four edges with eight write threads, one run each:

| Write interval | Load | Viewers per core | Added p50 / p99 / p99.9, ms | Join p99, ms |
| --- | --- | --- | --- | --- |
| 0 (default) | 21 | 2,251 | 19 / 36 / 49 | 31 |
| 36 ms | 16 | 3,246 | 38 / 65 / 72 | 29 |
| 350 ms | 14 | 6,121 | 183 / 358 / 384 | 26 |

Worse runs, before the audience polled: 3,139 at a p99 of 366 ms with 194 disconnects (0, load 27), 3,164 at 282 ms (0, the
full scenario, load 45), 3,481 at 97 ms (36, load 27), and 6,410 at 576 ms (350, one thread, load 35). A starved edge looks
more efficient, because it coalesces.

The default keeps the delay limit, which viewers notice. A write costs 15, 20 and 60 µs in these runs, against 9.5, 10 and
30 in the roofline. In the last case 40% of the profile is allocating, copying and freeing pages, so `sendfile` for large
groups is the next thing to try. The rest is cache misses across threads, and about two acknowledgements per write.

## Second design: write groups and splicing

The commit "Try io_uring and other send methods on the edge", which the next one reverts, has a switch for each variant below.

A variant of the roofline program sent 115 kB to each of 4,000 sockets every 367 ms (load 70, one or two runs each):

| Method | µs per write | With the reader's `TCP_QUICKACK` off |
| --- | --- | --- |
| `send`, CUBIC set after `accept`, as the edge did | 60, 78 | |
| `send`, CUBIC set on the listener | 36, 39 | 27, 28 |
| `sendfile` from a memfd with 4 KiB pages | 44 | 28 |
| `sendfile` from a huge page, or from an ext4 file | 34, 35 | 22, 24 |
| `tee` and `splice` from a pipe that a Unix socket filled | 30 | 21 |

- The unexplained factor of two against the roofline came from when the congestion control was set. The system's default
  is BBR, and a socket that starts with it appears to keep its pacing after the switch.
- A socket fills a pipe with 32 KiB pages, and these are never rewritten. A file would need fresh pages for every write.
- After 200 ms of silence a receiver acknowledges every segment: five segments per write, against three with delayed
  acknowledgements. With a write per frame, delaying them lost (11.8 µs against 9.3), so the client does it only from 200 ms on.
- At 10 kB nothing beat `send` (9.0 to 9.5 µs): huge-page `sendfile` 9.6, `splice` 11.1, io_uring with registered files 9.3,
  Reno 10.4. At 21 kB, `splice` took 10.4 against 10.7. A larger receive buffer gained nothing, and `SO_RESERVE_MEM` was refused.

Each change removed in turn, on `fanout` cut to 13 s. One run each on a contended host, so only large differences count:

| Viewers per core | 350 ms | Immediate |
| --- | --- | --- |
| Everything | 13,500; 14,258 | 2,328 |
| Without splicing | 5,965 | 1,907 |
| CUBIC set after `accept` | 6,884 | 2,292 |
| Without delayed acknowledgements | 11,112 | not used |
| One write thread | 14,639 | |
| io_uring `sendmsg` (no splicing) | 5,957 | 2,377 |
| io_uring zero-copy `sendmsg` | 4,157 | 1,873 |

Write groups have no switch. They cut the share of user space in a profile from about 14% to 5%, and replaced the joined buffers.

Before and after, alternately, on an idle machine:

| Scenario | Before: viewers per core; p99, ms | After |
| --- | --- | --- |
| `fanout` | 2,283, 2,206, 2,270; 33, 37, 34 | 2,564, 2,536, 2,552; 29, 29, 29 |
| `fanout_coalesced` (before: cut to 13 s) | 5,594, 5,782, 6,045; 356 | 17,141, 16,835, 17,001; 346 |

### Why 5,000 is still missed

The kernel is 95% of an immediate edge's profile, spread over reads of socket state that the reader's core changed last.
Two frames per write gave 4,784 at a p99 of 46 ms with 4,000 viewers, and 3,605 to 3,650 at 73 to 82 ms with 19,200 on 18
cores (load 33). Even 1,000 viewers had 43 ms. So pairs miss the delay limit and are not the default. Two threads instead of
eight (2,996 against 2,860), fewer wake-ups (2,780) and splicing 10 kB (2,683) changed little. Binding sockets to threads and
pairing frames for only some viewers were not built.

## epoll against io_uring

`scenarios/fanout_faults.toml`: mixed bitrates, a flash crowd, slow readers, an edge killed and a merger killed. 18 cores,
immediate writes, no violation in any run. Builds starved the machine in the third round (load 35 to 55).

| Method | Viewers per core | Added p99, ms |
| --- | --- | --- |
| epoll, a system call per write | 2,859; 2,929; 4,145 | 20; 23; 509 |
| io_uring, 32 writes per submission | 2,927; 2,959; 4,175 | 24; 23; 835 |
| io_uring zero-copy | 2,088; 2,123; 3,812 | 33; 33; 655 |

Only the writes used the ring. It gains 1 to 2%, within the noise, and adds a dependency. Zero-copy loses on loopback and is
unmeasured on a NIC. epoll stays.

## Immediate, timed or load-adaptive

The same scenario with one write thread, so that the failure saturates the other edges (load 11 to 48):

| Policy | Viewers per core | Added p50, ms | p99, ms | Longest gap, ms |
| --- | --- | --- | --- | --- |
| Immediate | 3,492; 3,496; 3,394 | 26; 27; 38 | 131; 106; 168 | 1,164; 863; 1,286 |
| Timed, 36 ms | 4,732; 4,229; 4,185 | 31; 37; 40 | 95; 100; 192 | 365; 470; 397 |
| Timed, 105 ms | 8,163; 8,112; 7,787 | 50; 50; 70 | 119; 118; 196 | 261; 261; 292 |
| Adaptive, a step per 500 ms only | 4,327; 4,244; 4,295 | 22; 23; 26 | 102; 117; 111 | 1,022; 1,130; 1,152 |
| Adaptive, also at once when late (later series) | 5,902; 4,561; 5,744 | 46; 39; 56 | 157; 128; 173 | 298; 909; 489 |
| Immediate, in that series | 3,419; 3,378 | 38; 49 | 145; 316 | 1,303; 1,838 |

With eight threads nothing saturates, and adaptive has the delay of immediate (p99 24 and 25 ms). It is the default because it
adds no delay then, and shortens the gap in overload. Timed is better under constant overload and stays as a setting.

The first controller stepped down only below 35% utilization. In `peak_churn` other work kept it above that, so one burst left
it at 105 ms for the whole run. It now probes downwards, less often after each failed probe.

## Peers

One 2.5 Mbit/s channel and one server thread, three alternating rounds on 18 reserved cores, with the other 14 busy. The peers'
delay is the server's alone; Tracksplit's includes ingest, replication, processing and merging. The peers were pinned to one core.

| Server | Viewers | Viewers per core | p99, ms |
| --- | --- | --- | --- |
| nginx 1.22.1 RTMP, default | 1,000 | 1,454; 1,332; 1,079 | 36; 42; 350 |
| SRS 8.0.99 RTMP, low latency | 1,000 | 2,140; 2,157; 2,306 | 34; 26; 32 |
| Tracksplit, immediate | 1,000 | 3,303; 3,522; 3,775 | 16; 15; 16 |
| Tracksplit, 36 ms | 1,000 | 5,981; 6,534; 5,636 | 43; 43; 45 |
| SRS HTTP-FLV, default | 4,000 | 5,070; 5,292; 5,308 | 418; 430; 438 |
| Tracksplit, 350 ms | 4,000 | 21,715; 20,014; 19,393 | 343; 346; 356 |
| The same, viewers acknowledging as the peers' do | 4,000 | 17,063; 15,262; 14,871 | 346; 348; 348 |

Coalesced, that is 3.8 times SRS, or 2.9 times without the client's part. At low latency it is 1.6 times at half the delay,
short of twice; pairs give 2.8 times, at 43 ms. Viewers per core are extrapolated from utilization.

Again at b45e8bc6, in three alternating rounds at a load average of 85, without steal. SRS had `min_latency on`, `tcp_nodelay on`, `mw_latency 0`, `mw_msgs 0`, `gop_cache off` and `mr off`, and was built with `-O2`.
Tracksplit ran a scenario of one synthetic channel with `pinned_cores.edge = 1` for the second row, and the real clip of `compare_whep.py` for the last. Its delay includes all hops.

| Server | Viewers | Viewers per core | p99, ms |
| --- | --- | --- | --- |
| SRS 8.0.99 RTMP | 1,000 | 2,635; 2,573; 2,432 | 24; 23; 35 |
| Tracksplit, native, no TLS | 1,004 | 4,049; 4,118; 4,667 | 14; 14; 13 |
| MediaMTX 1.17.1 WHEP, video only | 150 | 300; 319; 357 | 25; 22; 20 after the first viewer |
| Tracksplit, WebSocket over TLS | 1,000 | 3,333; 3,333; 3,226 | 17; 26; 25 after the first viewer |

That is 1.7 times SRS, still short of twice. MediaMTX closed the RTMP viewers of the tool that measured SRS, probably because they connect before the publisher, so it has no RTMP row.

## Failures

- At a write interval of 250 ms, viewers' fixed idle timeout of 400 ms left 130 ms of slack. One slow iteration made
  hundreds reconnect, which slowed the next: 1,394 disconnects among 4,000 viewers, and a p99 of 1.3 s. The edge now
  announces its interval and viewers add it to their timeout: no disconnect in the same test at 350 ms.
- Overloaded edges redirected each new viewer up to four times and closed refused connections late. The load generator ran
  out of descriptors in such runs. A viewer is now redirected once for capacity, and the connection closed at once.
- Evicting bundles by the time their video arrived disconnected viewers as too slow when a stalled language caught up.
  Age now counts from the slowest output's release.
