# HLS segments that are equal on every edge

**Problem:** a cache must be able to change edges at any request, so segment numbers and bytes cannot depend on when an
edge started. Numbers must also be consecutive.

| Option | Verdict |
| --- | --- |
| Count keyframes | Needs a counter in the merger's replicated state |
| Number by source time | A gap in the timeline skips numbers |
| Fixed ranges of bundles | Almost no segment starts at a keyframe |
| The first keyframe in each range of 64 bundles, or else its last bundle | Chosen: it needs no history and no look-ahead |

Each part gets a fresh libavformat muxer with `frag_discont`, so no muxer state can differ. The packagers remember at most
4 s, and an edge publishes nothing from its first 4 s. The test that compares ten starting points found one leak of history:
a late caption expired relative to its part's start, which differs before an edge's first segment.

- Withheld video as `EXT-X-GAP` would make players skip the audio too, so it becomes a constant black IDR frame.
- Captions in whole segments would arrive after playback has passed them, so they have parts as well. hls.js 1.7.5 loads them.
- A playlist that was served during an edge's catch-up was up to 2 s stale. Requests now wait for the latest bundle.
- With hls.js's defaults, a language switch twice left the picture over 4 s behind the encoder (load average about 90).
  With a limit on the latency it stayed at 1.4 s (load 30), also through processor and merger failures.

Cost, at a load average of 70 to 84: one 720p channel with one viewer took 0.013 cores. 400 scripted viewers took 0.090 to
0.109 cores for about 3,700 requests a second, or 23 µs each. They made 9 requests a second each, half of what a player
does, so the 2,400 viewers per core in the manual are extrapolated.
