# Per-frame delivery to browsers

**Problem:** the cluster adds about 10 ms, but LL-HLS put the picture 1.4 s behind, and tied a page to one edge.

## What an edge sends

A page hedges at an edge that may not carry the channel yet, so the bytes must not depend on where an edge's cache starts.

| Option | Outcome |
| --- | --- |
| The HLS packagers, with one part per bundle | Not built. Their output is reproducible only after 4 s of media, which a cold edge would have to read before it answers a hedge |
| Stateless fragments, and the page patches their boxes | Not built. A still picture needs H.264 slice headers, which would move into the page |
| Stateless fragments; fillers beside them; the page aligns audio | Chosen |

A browser's bundle is the native one with each payload wrapped, so sessions, write groups, admission and the load generator's
checkers are shared, and most of the edge's simulated tests run once per protocol. Audio needs memory, because browsers count
samples, and only the page has memory across edges. Video fillers need the last keyframe, so an edge that serves a range without
it sends none. The first filler left a hole of up to 30 ms before the next frame, which a test of continuity found.

A WebSocket rather than a long HTTP response: six players would use up a browser's connections to one edge. Server frames are not
masked, so viewers share their bytes.

| µs per fragment | 10 kB frame | 300 B audio packet |
| --- | --- | --- |
| libavformat, a new muxer for each, as for HLS | 21.7 | 18.7 |
| A fixed head of 112 bytes (chosen) | 0.43 | 0.12 |

With five outputs, libavformat would take 0.5% of the edge's loop per channel. It still writes the headers: 24 µs for a small keyframe.

## Encrypted writes

The roofline is 9.6 µs for [one `send`](edge-send-path.md) plus 3.0 µs of AES-GCM (3.7 GB/s in OpenSSL 3.0): 2,650 viewers per core.
3,000 viewers of 2.5 Mbit/s on four write threads, one run each on a shared machine:

| Variant | Viewers per core | Share outside the kernel |
| --- | --- | --- |
| A ciphertext queue per connection | 1,303 | 51% |
| Per-thread buffers inside the shared write (chosen) | 1,486; 1,578; 1,696 | 44 to 45% |
| The same, prefetching the next session | 1,562 | 43%; dropped |
| The chosen variant with OpenSSL 3.6 | 1,845 | 33% |

The cipher explains a third of the time outside the kernel. The rest is spread over OpenSSL's per-session objects, and looks like
cache misses. A record layer of our own would avoid them, but is not worth its risk.

On an idle machine, `browser_fanout` cut to 24 s (9,680 viewers, 20 channels, two edges with 16 write threads each) **misses** the target:
1,136, 1,204 and 1,147 viewers per core, at a p99 of 44, 41 and 45 ms, with a generator lag of 13 to 14 ms.

The same edge on cores of its own does about 1,570, so most of the difference is that its threads move among the load generator's. A
profile has 53% in the kernel, 17% in AES-GCM and 20% in the rest of OpenSSL. None of these closed the gap:

| Variant | Viewers per core |
| --- | --- |
| Unchanged | 1,117; 1,102; 1,151 |
| Prefetching the next session's whole `SSL` and `BIO` objects (`92dbe25`, reverted) | 1,147; 1,093; 1,117 |
| Eight write threads instead of 16 | 1,137 |
| Huge pages for the heap | 1,093 |
| CUBIC instead of BBR | 1,187 |

## Against WHEP

One real 720p30 channel, the server pinned to one core, immediate writes, alternating runs at load 22 to 46. One Go program
played both kinds of viewer and decrypted everything. Viewers per core are extrapolated from 55 to 73% utilization. SRS was not run;
its published figure is about 480.

| Server | Viewers | kbit/s | Viewers per core |
| --- | --- | --- | --- |
| MediaMTX 1.17.1, WHEP | 120 | 2,620 to 2,700 | 185; 180; 164 |
| Tracksplit, WebSocket over TLS | 1,000 | 2,960 | 1,832; 1,743; 1,823 |

WebRTC sends about ten datagrams where TCP makes one write. Loopback does not segment that write, which favours TCP as a NIC's offload would.

`tools/hls_load/compare_whep.py` repeats this on an idle machine. Two runs were cut short and gave one point each: MediaMTX served 200
viewers with 0.76 cores, and the edge 1,500 with 0.77. A frame reached 99% of the viewers within 30 and 129 ms of the first. Viewers
that join one after another were slow on that busy core, under 100 a second, probably because each handshake step yields to the writes.
