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

## Synthetic renditions and shaped links

Random payloads may contain start codes, so a synthetic result ends with a trailer of sizes instead of using NAL units. The edge reads only
that trailer to learn whether a frame has renditions.

A viewer that merely reads slowly hides megabytes in its receive buffer, and a TUN device needs root. So `bench` polls sockets with a
small receive buffer. With 4 KiB and segments of 1,000 bytes, probes alone raised the p99 of the added delay to 230 ms; with 2 KiB and 536 bytes, to 135.

These viewers found two faults:

- After a takeover with decode-only frames, the middle rendition repeated 27 frames in one bundle: a gap of 505 ms at 1 Mbit/s. Untraced runs had up to 980.
  Such a viewer now gets the lowest rendition's replay. In three runs of `rendition_faults`, the longest gaps were then 322, 234 and 199 ms, all at the
  paused video processor, and at most 176 ms for the other eleven faults. A viewer of the best rendition still gets the whole replay.
- On a starved machine, `changing_links` reported three frames without a reference. By the code, a viewer that lost its edge between a skip and the next
  bundle resumed its old rendition at a keyframe of the lowest. Both clients now resume without video there. Four more runs at low priority had no such frame.

Neither scenario is in CTest, because at low priority on a machine with a load average above 100 they did not pass ten runs of ten.

## Changes to the player

Firefox at 400 kbit/s, two to four traces each:

| Change | Before | After |
| --- | --- | --- |
| After a hedge has lost, wait longer until the backlog has arrived. At first this did little, because the timer restarted before the bundle had updated the lag | 2 or 3 hedges at a step; freezes of 1.5 to 2.0 s | 1 hedge; 0.6 to 1.1 s |
| 500 instead of 200 ms for the first handshake | 2 connections at each start; a freeze of 0.39 to 0.79 s | 1 connection; 0.39 to 0.53 s |
| The buffer follows the edge's round trip. Over half of the handshake's time was spent on its bytes | That freeze, and a delay of 1.04 to 1.21 s | With the value fixed by hand: 0.16 to 0.27 s, and 0.68 to 0.88 s |
| Sound alone keeps the handshake's buffer | With the smaller one, 2.3% and 4.7% silent at 150 kbit/s | 0% and 58%; see below |

## The table on a shared machine

Two measurements ran at once on six cores, which they nearly filled, at load averages of 42 to 145. In runs marked *, the video stage missed
its deadlines and pictures were withheld, so they do not measure the link; so did five periods at 10 Mbit/s. In the third run at 1,000 kbit/s, both browsers, which ran at the same time, froze for 0.77 s.
The first steady runs and Firefox's first steps preceded the last change above. Steady links lasted 60 s, and steps 30 s.

| Three runs | Chromium | Firefox | hls.js, both browsers |
| --- | --- | --- | --- |
| Frozen at 3,000 kbit/s, % | 0.7, 0.7, 0 | 1.5, 0.6, 0.7 | 3.7 to 21 |
| At 1,000 | 0, 0.4, 2.6 | 29*, 0, 2.2 | 3.1 to 42 |
| At 400 | 0, 0, 0.5 | 0.3, 0, 0.4 | 1.5 to 45 |
| Greatest delay at 3,000 kbit/s, s | 1.02, 0.70, 0.85 | 1.25, 1.37, 0.78 | Median 5.2 to 7.1 |
| At 1,000 | 0.84, 0.64, 1.52 | 2.66*, 0.78, 1.54 | Median 6.9 to 19 |
| At 400 | 1.00, 1.12, 0.73 | 1.10, 0.77, 0.75 | Median 7.4 to 18 |
| First picture, ms | 221 to 511 | 236 to 528 | |
| Pictures below the rendition that fits, % | 0 to 5 | 0 to 7; 13* | |
| Freeze at a step to 1,200 kbit/s, s | 2.17*, 0.47, 0.28 | 0.94, 5.2*, 0.18 | 2.4 to 20 |
| To 800 | 0.27, 0.12, 0.37 | 0.55, 12*, 0.46 | 0 to 9.6 |
| To 400 | 0.52, 0.43, 0.65 | 1.11, 0.67, 0.47 | 5.3 to 19 |
| Greatest delay after a step down, s | 1.98*, 1.96, 1.61 | 1.78, 2.62*, 1.83 | Median 2.9 to 22 |
| The best rendition again, s | 3.0 to 5.8 | 0.9 to 5.9 | |
| Silent at 150 kbit/s, % | 0, 0, 0 | 4.7, 0, 58 | Not measured |
| Live after an outage of 10 s, ms | 425, 489, 487 | 1,915, 826, 481 | Not measured |

One earlier run with the first three changes had a delay of 2.48 s in Chromium at a step to 800 kbit/s, a freeze of 4.7 s in Chromium at 1,000 kbit/s, and one of 1.17 s in
Firefox at a step to 400. `faults --kbps=1000` ran only beside a full build, with freezes of 67 ms to 2.7 s, and should be repeated on an idle machine.

## What still misses

| Miss | Cause | Tried |
| --- | --- | --- |
| One older picture in Firefox, on a steady link of 3 Mbit/s. The 18 steps down had none | Not traced. Firefox's position is coarse, so a seek to just after it might go back | Nothing |
| Firefox silent for 58% of one run at 150 kbit/s | Not traced. Only that run had its first picture after 0.7 s instead of about 2 s | Nothing |
| A delay just over 1 s at 400 kbit/s | Probably the start, whose keyframe is up to 0.5 s old and followed by a backlog | The changes above |
| A freeze over 1 s, or over 2 s behind, after a step | 50 to 90 kB of the best rendition are written before the queue shows, which is up to 2 s at 400 kbit/s | Fewer hedges. A smaller rate buffer for the best rendition would bound the keyframe |
| One hedge at a step down | The first silence looks the same as a failed edge | Nothing |
| A paused edge freezes the picture for up to 317 ms at 1 Mbit/s | The hedge's handshake takes three round trips | Nothing |

Audio has only one rendition, so stereo at 128 kbit/s does not fit in 150 kbit/s.
