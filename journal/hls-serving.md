# The cost of an HLS viewer

**Problem:** one noisy run gave 1,400 viewers per core. A low-latency viewer reloads three playlists and fetches three
parts about four times a second, so the cost is per request, not per byte.

`perf` showed 34% of the edge's time in user space. The largest item was `boost::to_lower_copy` on each header name,
whose locale lookups (`dynamic_cast`, `strcmp`) took about 6%. Two maps of headers and three timer operations per request
followed. Another 9% was in timer interrupts, while sockets that began with BBR kept their pacing
([edge-send-path.md](edge-send-path.md)).

| Change | Its own effect |
| --- | --- |
| Parts of 270 ms instead of 250 ms | 27.0 to 23.6 requests per viewer and second |
| Beast's `basic_parser` without a header map; one lazy timer per connection; one write queue | 1,279 to 1,595 viewers per core |
| Congestion control set on the listener | 1,595 to 1,745 |
| One playlist text per change, with the token inserted afterwards | Not measured. Before, each token rewrote the playlist |

The second and third rows are single runs with 1,200 viewers at load averages of 60 to 73; the later run of each had `perf`
attached. All changes together, alternately, with `tools/hls_load/measure_viewers.py` (900 viewers, load 44 to 61):

| | Viewers per core |
| --- | --- |
| Before | 1,225, 1,346, 1,361 |
| After | 2,103, 2,310, 2,210 |

A first run with 2,000 viewers received only 73% of the media, which made the edge look
twice as fast. The script now prints that fraction; it was 1.00 in these six runs.

## What remains

The profile is flat, and 71% is the kernel. 23% is the receiving side of loopback, which a real network moves to the
viewer. With no user-space time at all, the gain would be 1.4 times. These were not built:

- Splicing video parts: copying and page allocation are only 9%.
- Longer parts: 400 ms would save a third of the requests, but needs a hold-back of 1.2 s, too near the 2 s delay limit.
