# The gap of a video failover

## Problem and roofline

`silent_video` and `silent_video_full` failed, with gaps of at least 312 and 393 ms against 300 and 350.

| Part of the gap, ms | Cold replay | Duplicate |
| --- | --- | --- |
| Until the next frame is due | 33 | 33 |
| The stage's jitter, before a result counts as late | Up to 17 | Up to 17 |
| Margin | 20 | 20 if the holder is silent, 70 if it is slow |
| Decoding from the keyframe, at 1 ms per frame | Up to 60 | 0 |
| The stage, again | 150 to 165 | 0 |
| Worst case, with an idle core for each replay | 295 | 120 |

## What was found

- **The balancer never settled.** On nodes that were 1% reserved, the replays of its own moves were most of the measured load, and
  a move counted on both nodes until it ended. A trace showed over 100 moves in 15 s, each of which left a channel
  without its duplicate for over a second. Measured load now counts only above half of the cores, and a move counts once.
- **All mergers chose the least loaded processor.** Each now takes those with idle cores in turn, and a lost duplicate waits
  300 ms before its own replay.
- **Each replayed frame was a task,** with a round trip through the event loop, and the longest replay ended last. A replay is now one
  task, and concurrent ones end together. That alone gained nothing clear: the gaps of `silent_video_full` after a kill went from
  267 to 291 ms to 247 to 288.
- **A duplicate of a real stage gained nothing.** It waited out the 100 ms by which a stage may exceed its usual latency. Its own
  result shows that the delay is not the stage's, so it no longer does.
- The margin of a cold hedge fell from 30 to 20 ms.

The first two were not timed separately.

## Measured

Commit eb2744c on 32 otherwise idle cores. `silent_video` had ten of them, beside `heavy_video`. No violation and no fallback.

| Longest gap, ms | Kill | Pause | Partition | Slow | Added p99.9 |
| --- | --- | --- | --- | --- | --- |
| `silent_video` | 124, 229, 101 | 133, 137, 161 | 132, 286, 133 | 226, 136, 184 | 62, 44, 54 |
| `silent_video_full` | 260, 288, 247 | 315, 292, 315 | 331, 301, 307 | 280, 291, 328 | 68, 85, 70 |
| `silent_video` without duplicates, one run | 276 | 346 | 316 | 314 | 166 |

Each figure is the worst of all channels, so seven of the twelve faults show that duplicates keep 150 ms; the report does not
say which channel set the others. Cold replays **miss 300 ms** by up to 46, probably where several share two cores.
Earlier, the two scenarios ran at once on one disk. Two of those three pairs failed, with acknowledgements 335 to 568 ms late.

With stages that load for 8 s and standbys that are ready, a kill, a pause and a drain cost 44 to 48 ms and no fallback. A standby starts
only after its holder has delivered, so a kill 14 s after the start, as in `slow_startup`, still causes seconds of fallback.

## Real H.264

`tests/audit/compare_failovers.py` pauses the processor of a noisy 720p channel with face blur, and decodes what a viewer received.
Every picture was the right one in both variants.

| | Gap at each failover, ms | Reference frames sent |
| --- | --- | --- |
| Cold replay | 456, 168, 522, 443, 530, 459, 562 | 0 |
| Duplicate | 68, 49, 67, 60, 80, 70, 85 | 172 |

A cold failover also starts the program, and **misses 300 ms**; its time was not traced. Duplicates stay the default. In `silent_video`
they raise the video processors' CPU time from 0.48 to 0.88 cores.

## Reference frames in browsers

MP4 cannot hide a frame, so the references play within 4 ms before the first new frame. A test page played 25 such takeovers through
Media Source Extensions, and read the picture's index at each refresh:

| Timing in Chromium | Refreshes with an older picture | New frames never shown |
| --- | --- | --- |
| References of one 90 kHz tick | Playback stopped at the fourth takeover | |
| Two ticks | 56 | 23 |
| Two ticks, ending 1.1 ms before the new frame (chosen) | 0 | 0 |
| Directly after the previous frame | 14 | 0, but 7 previous ones |

Firefox showed older pictures for about three refreshes per takeover with each of the timings tried. It played a stream with
takeovers every 0.4 s slower than real time.
