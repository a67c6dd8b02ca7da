# Renditions, and the choice for each viewer

**Problem.** Behind 1 Mbit/s, a show of 2.5 Mbit/s was frozen for 42 of 60 s and fell 45 s behind. docs/operating/performance.md has the
current figures.

## One unit for all renditions

A track for each rendition would need three leases, three decodes and analyses, and a pairing rule for each. Instead the stage appends
the lower renditions to its result, inside NAL units of the unspecified type 31, and the edge splits them once for all viewers. Ingests, mergers,
the log and the peer protocol did not change, so a rendition cannot differ from the best in its epoch, its fallback or its privacy. An edge of
0.2.0 passes on a stream that decoders play, although ffmpeg's format probe did not recognize one of a single frame.

`face_blur` on 300 frames of `testsrc2` at 720p, alternately, on a busy machine: 15.0, 16.0 and 14.6 ms of CPU time per frame without the
lower renditions, and 18.5, 18.8 and 18.5 with them. They add 680 kbit/s to 2,990.

## What the edge measures

These alternatives were reasoned about, not built:

| Option | Why not |
| --- | --- |
| The player reports or chooses | It sees only whole messages, half a round trip later, and every client would need the logic |
| A write that blocks | 128 KiB are unsent by then, which is 2.6 s at 400 kbit/s |
| `tcpi_delivery_rate` for moving up | A low rendition does not fill the link, so it is only a lower bound |
| Moving down at the next aligned keyframe | Up to 2 s of the best rendition are 12 s at 400 kbit/s |

So the edge reads `TCP_INFO` and `SIOCOUTQ`, probes with padding, and moves down at once through decode-only frames. For that the lowest
rendition has a keyframe every 0.5 s. A viewer in a write group costs these two calls at every second frame; their share of the edge's
time was not measured, and `bench`'s browser viewers do not opt in.

A `Bundle` for browsers has about 110 kbit/s of headers, more than its audio. `CompactBundle` omits the audio's fragment boxes and the empty
captions. At 400 kbit/s the lowest rendition then arrives at about 230 kbit/s.

## What still misses

| Miss | Cause | Tried |
| --- | --- | --- |
| One freeze of 0.3 to 0.5 s at the start at 400 kbit/s, and a delay of 1.04 to 1.43 s just after it | The first picture is shown while the buffer fills, and the slow handshake raises the buffer | Steering during the first backlog, and one early seek, together: the greatest delay stayed at 1.07 s in the benchmark, and the freeze went from 532 to 440 ms, in single runs |
| Over 2 s behind after a step | A keyframe and 100 ms of video are written before the queue shows. 100 kB are 2 s at 400 kbit/s | Nothing. A smaller rate buffer for the best rendition would bound the keyframe |
| Firefox without video for 2.4 and 5.5 s after two of three steps to 400 kbit/s | In three traces, the frames of the best rendition that were already written took 2 to 3.5 s to arrive. Meanwhile the player opened three or four hedges, and each skip then restarted its MediaSource | Nothing. The player still hedges in the first seconds of a step, before it has seen any lag |
| One older picture in Firefox at a step | It recurred in one of five traced steps, after a skip. Probably the element had started to play the new timeline, and the first seek then went back to its start | Nothing |
| A paused edge freezes the picture for up to 317 ms at 1 Mbit/s | The hedge's handshake takes three round trips | Nothing |

Synthetic channels have no lower renditions, and audio has only one, so stereo at 128 kbit/s does not fit in 150 kbit/s.
