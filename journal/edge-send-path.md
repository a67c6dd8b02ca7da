# The edge's send path

**Goal:** 5,000 viewers per core at an added p99 of 40 ms, and 13,000 when 400 ms may be added. **Both are missed.**
With 19,200 viewers the edge reaches 2,250 at 36 ms, and 6,120 at 358 ms.

All figures are from loopback on a 32-core AMD EPYC guest that other builds and tests shared, so each has its load average.
On loopback the sender also runs the receiver's TCP input: 43% of its time in a profile of plain `send`.

## Roofline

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
  System call entry is a few percent, so io_uring has nothing to save. It was not built into the edge.
- Zero-copy sends lose, because loopback copies the pages anyway. On a real NIC they may win; that is unmeasured.
- The first guess was that `sendfile` would win by far, since it neither allocates nor copies. Looking up and referencing
  each 4 KiB page costs about as much: at 117 kB with slow readers it took 26 µs against 31 (load 30), and at 20 kB 11.0
  against 10.2. It was not built into the edge either. `splice` uses the same kernel path and was not measured.
- So one write per frame, at 9.5 µs, caps a core at 3,500 viewers. 5,000 needs two frames per write, and the first of them
  waits 33 ms. That leaves 7 ms for the whole cluster and the fan-out; no run here met both limits.
- Eleven frames per write, at 30 µs, cap a core at 12,200.

## What was built

| Change | Its own effect |
| --- | --- |
| CUBIC on viewers' sockets | 11.2 to 9.6 µs per send (above) |
| Several threads share a large flush | One channel, 2,000 viewers, load 14: p99 77 to 26 ms with four threads, but 2,850 to 2,360 viewers per core |
| Writes by groups of bundles | The tables below. It replaced a timer per viewer before any measurement: a timer must wait two frame intervals to send two frames, a group only one |
| One joined buffer per group | Removes reference counting that was about 5% of a profile; not measurable end to end in this noise. Joining from the fifth viewer on cost 8.5% of a coalescing edge in copies and page faults, so it starts at the 25th |
| `WatchAccepted::write_interval` | See the failures |
| Polling audience threads in the benchmark | Waking them was 25% of a coalescing edge's profile, and 2.5% after. The peers' viewers poll too. Viewers per core with 19,200 viewers did not rise (6,330 before, 6,120 after) |

Threads rather than several event loops, because the kernel is 85% of the profile: the role stays single-threaded and
deterministic, and a channel keeps one subscription and one cache. Several loops were not built. Explicit load-adaptive
coalescing was not built either: a saturated loop already finds several bundles per iteration.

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

## Peers

One 2.5 Mbit/s channel and one server thread, three alternating rounds, at load 30 to 160 with raised priority. The peers' delay is the
server's alone; Tracksplit's includes ingest, replication, processing and merging. At this load the delays are mostly noise.

| Server | Viewers | Viewers per core | p99, ms |
| --- | --- | --- | --- |
| nginx 1.22.1 RTMP, default | 1,000 | 1,182; no result; 1,668 | 68; -; 41 |
| SRS 8.0.99 RTMP, low latency | 1,000 | 2,024; 2,360; 2,251 | 34; 27; 26 |
| Tracksplit, write interval 0 | 1,000 | 3,052; 3,356; 3,507 | 168; 32; 27 |
| Tracksplit, 36 ms | 2,000 | 4,606; 5,048; 5,169 | 241; 163; 62 |
| SRS HTTP-FLV, default | 4,000 | 6,868; 6,330; 5,669 (92%, 97% and 100% delivered) | 2,660; 920; 562 |
| Tracksplit, 350 ms | 4,000 | 9,678; 9,891; 9,533 | 364; 788; 356 |

That is about 1.5 times SRS in both modes, short of twice. Viewers per core are extrapolated from utilization.

An earlier round, before the audience polled (load 37), gave nginx 1,064 at 211 ms and Tracksplit 2,633 at 40 ms.

## Failures

- At a write interval of 250 ms, viewers' fixed idle timeout of 400 ms left 130 ms of slack. One slow iteration made
  hundreds reconnect, which slowed the next: 1,394 disconnects among 4,000 viewers, and a p99 of 1.3 s. The edge now
  announces its interval and viewers add it to their timeout: no disconnect in the same test at 350 ms.
- Overloaded edges redirected each new viewer up to four times and closed refused connections late. The load generator ran
  out of descriptors in such runs. A viewer is now redirected once for capacity, and the connection closed at once.
- Evicting bundles by the time their video arrived disconnected viewers as too slow when a stalled language caught up.
  Age now counts from the slowest output's release.
