# HLS segments that are equal on every edge

**Problem:** a cache must be able to change edges at any request, so segment numbers and bytes cannot depend on when an
edge started. Numbers must be consecutive, and the target duration must never change.

| Option | Verdict |
| --- | --- |
| Count keyframes | Needs a counter in the merger's replicated state |
| Fixed ranges of bundles | Almost no segment starts at a keyframe |
| The first keyframe in each range of 64 bundles | Built first. A range has no bounded duration, so the target duration depended on the first bundle that an edge saw, and grew with every gap |
| The first keyframe in each 2.25 s of media time | Chosen. We first rejected it because a gap skips numbers; filling the gaps solves that |

No rule of the packager can start segments at keyframes that are 8 s apart (the default of x264) and keep them short. The
video stage encodes anyway, so it adds keyframes. Parts of 250 ms held five frames at 24 frames/s, 83% of their target;
270 ms gives the required 85% at every usual rate.

Each part gets a fresh libavformat muxer with `frag_discont`, so no muxer state can differ. The packagers remember at most
4 s, and an edge publishes nothing from its first 4 s. The test that compares starting points found one leak of history:
a late caption expired relative to its part's start, which differs before an edge's first segment.

## What players do

ffmpeg follows timestamps, and showed none of the first three faults. They appeared when Chromium's output was measured,
with a Web Audio analyser for the beep and `requestVideoFrameCallback` for the flash.

| Input | First result in Chromium with hls.js 1.7.5 | Change | Then |
| --- | --- | --- | --- |
| 70 ms of audio lost every 2 s | Audio ran ahead by each loss: about 700 ms after 20 s | Packets on a grid, silence in the holes | 7 to 19 ms throughout |
| 420 ms of video dropped, as `GAP=YES` | Stalled for good | An empty part, and the next frame's decode time continues the last | Every flash shown, no stall |
| 1.35 s of both dropped, as `GAP=YES` | Stalled for good; a 5 s gap that covered whole segments recovered | Black frames and silence; no gap tags at all | Plays on |
| The stream ends on a gap | No `ended` event, so the page never loaded the next broadcast | The page watches for `EXT-X-ENDLIST` | Loads it |

- The grid costs skew: the flash-and-beep tests measure 4 to 10 ms over HLS, against 0.4 ms in the bundles.
- ffmpeg 5.1 skips a second `moov`, so after a change from 48 to 44.1 kHz it drifts by 81 ms a second. One timescale for
  all rates would repair the timestamps but not the pitch, so we did not build it.
- Captions in whole segments would arrive after playback has passed them, so they have parts as well.
- A playlist that was served during an edge's catch-up was up to 2 s stale. Requests now wait for the latest bundle.
- With hls.js's defaults, a language switch twice left the picture over 4 s behind the encoder (load average about 90).
  With a limit on the latency it stayed at 1.4 s (load 30), also through processor and merger failures.

## The freeze at a segment boundary

Four browsers did not freeze in 90 s on an idle loopback. The first guess, from reading hls.js, was an audio part without a
sample, which it never counts as loaded; 16 kHz audio and a last part of one frame did not trigger that. With 15 ms of
latency and a throttled CPU, its debug log showed the cause once in 60 s: a playlist completed the segment while the last but
one part was being parsed, and hls.js then took the segment as buffered, because it tolerates 200 ms. The server cannot
prevent it, since a slow client sees both changes in one playlist anyway. The player marks such a segment as partial. The
page test holds that part in the worker, and times out without the mark. Other hls.js pages still have the freeze.

## Still pictures

A browser stalls the audio too unless video samples keep coming, and a delta frame after the pause must still decode.

| Option | Verdict |
| --- | --- |
| Black keyframes after 500 ms | The first release. Slides turned black, and every frame up to the next keyframe was lost |
| Lengthen the last sample | It has been served by then |
| Send the group of pictures again in each part | Eight times the bit rate |
| Decode and encode on the edge | A decoder in the process that holds the keys, and bytes that may differ between edges |
| A non-reference P-frame that skips every macroblock | Chosen: about 20 bytes, and the decoder's state is unchanged |

A new viewer needs a keyframe, so after 4 s each segment starts with the group of pictures again, in 12 µs a frame.
Chromium drops frames that are under 1 ms apart, and at first showed the keyframe instead: 9 of 97 presented frames. With a
skip frame 1.1 ms after the replay, it was none of 97. H.264
forbids two non-reference frames in a row with `pic_order_cnt_type` 2. FFmpeg's decoder, which Chromium used here, accepts
them; hardware decoders are untested.

## Audio below 22.05 kHz

A packet lasts up to 139 ms, so a grid of whole packets moved it by up to 62 ms. Following the timestamps exactly would let
a player that counts samples drift with each pause. The grid now has half or quarter packets, but still one packet per
slot: continuous audio is within 24 ms, the error after a pause stays below one packet, and that part is marked.

## A change of the aspect ratio

Chromium's own HLS player stretches pictures to the aspect ratio of the segment's header. A phone that rotated inside a segment was 569x320 for 2 s.

| Option | Verdict |
| --- | --- |
| A `pasp` box of 2:2, so that the header gives the shape of a pixel instead | Not built: ffmpeg prefers that box to the stream's own ratio, and ignores later headers |
| A header without a size, or a second header inside the segment | Not built: neither is valid CMAF, and Apple's players cannot be tested here |
| Start the next segment at that keyframe, ahead of its window | Chosen. A segment's start now depends on two earlier windows, so an edge discards 4.5 to 6.75 s at its start instead of 4 s |

## video.js

With its defaults, video.js 8.24 showed 0 to 58 frames in its first 7 s. The first guess, that it starts at a part without a keyframe, was wrong. There were two causes.

1. After a playlist that ends with a complete segment, it requests a position in that segment. The browser had that response cached for 10 s, and it leads to the same request.
   A segment is now listed together with the first part of the next.
2. It counts the open segment as a whole target duration, and so starts 3 s after that segment's start, which does not exist yet.

| Option for the second | Frames in 7 s | Verdict |
| --- | --- | --- |
| None | 6 to 182 in 8 runs | |
| `PART-HOLD-BACK=1.5`, which makes it start at the next keyframe | 17 to 178 in 12 | |
| `PART-HOLD-BACK=3.5` | 133 to 212 in 4 | Every low-latency player would be 2.5 s later |
| `EXT-X-START:TIME-OFFSET=-4` | 158 to 208 in 4 | The same, and players without parts would start too close to the end |
| A hint at the header in the first playlist, for which it ignores the open segment | 117 to 208 in 16 | Chosen: it changes nothing for others |
| That, and no parts of complete segments in the first playlist | 208 to 212 in 8 | It starts 12 s behind, and parts would appear in the middle of later playlists |

Four players ran at once on a busy machine, with the playlists rewritten in the page.

## Each check can fail

| Planted fault | Result |
| --- | --- |
| The audio packager adds 50 ms | Flash and beep over HLS: 48 ms |
| The process id in each fragment | The cache test finds different bytes |
| The player holds back 2.4 s | The browser test times out at a delay of 2.6 s |
| The edge passes raw video on | The native and the HLS privacy test both fail |
| The RTMP chunk reader ignores the end of its input | The fuzzer aborts within its 20 s |
