# The player's buffer, rate and transport

**Problem.** With hls.js the picture was 1.4 s behind, and a page depended on one edge. The targets were 500 ms, no freeze
above 150 ms through a failure, and under 1% frozen at 1% loss. docs/integrating/player.md has the current figures. The others here are
single runs on a busy machine, unless they say otherwise.

## Where the time goes

| Part | ms |
| --- | --- |
| Capture to the browser's append | 130 to 165, of which 64 are the look-ahead of `denoise` |
| The buffer at which Chromium; Firefox already stalls | About 100; 170 |
| The whole buffer by default; at the lowest setting | 350; 50 above the stall |

The stages and the gateway were not changed. The look-ahead is the largest known part that is ours. The browser's part
would need WebCodecs, which iPhones have for audio only from iOS 26.

Firefox cannot reach 300 ms through a media element. With targets from 200 ms of buffer down to none, by rate or by seeks, its delay never
fell below 346 ms. It fires no `waiting` event when its sound runs out, so the player could not learn the level, and is now given it.

## What failed

| Attempt | Result | Now |
| --- | --- | --- |
| 110 ms of buffer at the lowest setting | Chromium stalled with 104 to 120 ms left | 160 ms, and the level rises if a device stalls earlier |
| Letting the element stall | Chromium resumed with 393, then 859, then 1,605 ms buffered | A rate of 0 just before the stall |
| Catching up at 8% with the pitch kept | In Chromium, beeps moved between -29 and +29 ms even at 4% | 3% by resampling: within about 10 ms. A 300 ms excess now takes 10 s to remove |
| Correcting on the raw position | Firefox's coarse position changed the rate ten times a second | A smoothed error |
| Returning to a rate of 1 | Firefox's sound moved about 20 ms earlier each time: -19, -38, -62 ms | A rate of 1.0001: a steady -20 ms through ten faults |
| Measuring Firefox's sync with Web Audio | +30 ms at any rate but 1, and it hid the drift above | The test records a PulseAudio device |
| An HLS delay that only grew with stalls | It stayed at 2.2 s on loopback | Stalls expire after 30 s |
| Whole HLS segments, one request at a time | 22% frozen at 300 ms | See below |

The first guess for HLS was throughput, but two prefetched segments (24%) and 4 s more buffer (36%) did not help. Without
parts, hls.js still asks for the highest part index that it has seen; after one long segment the edge answers 400, and
playback restarted. Without `_HLS_part`, 1.3% was frozen.

On an idle machine over TLS, HLS at 300 ms was then still 12% and 21% frozen. Traces of single requests showed two causes, which were
fixed together:

- hls.js gives a blocking reload 3.2 s, less than a long segment. A timeout also discarded the segments in flight.
- One connection sometimes took 8 to 10 s for a segment that the others loaded in 1 s. A second request after 1.5 segment durations bounds
  that at about 4 s. The player now keeps prefetched segments itself, because a browser need not cache them.

## Congestion control

At 1% loss and 160 ms, the Mathis formula gives a loss-based sender 0.9 Mbit/s, a third of the stream. The one run with
CUBIC was void, because the machine's load withheld the picture. The HTTP port therefore uses BBR on the formula's evidence, at
a sixth more processor time per write. With it, 2.5 Mbit/s played at 300 ms.

## Against WebRTC

WHEP from MediaMTX (conda-forge), with its own page, had the same encoder, link and probe, at the same time as the player.
It carried video only and had no stages, which favours its delay by about 100 ms. Three runs of 50 s at 1% loss each way, at
load averages of 29 to 113. A freeze is over 150 ms without a new picture.

| Round trip | WHEP delay, ms | WHEP frozen, % | Frames delay, ms | Frames frozen, % |
| --- | --- | --- | --- | --- |
| 80 ms | 147, 164, 171 | 1.8, 1.8, 4.3 | 740, 698, 751 | 1.1, 0, 0 |
| 300 ms | 337, 265, 271 | 54, 56, 51 | 2,748, 2,559, 1,805 | 49, 0, 0 |

TCP loses on delay: four to ten times WHEP's, and above 500 ms on both paths, because a lost segment holds back
everything behind it. It also has the worse tail: its longest freeze was 10.7 s, at the highest load and with the cause not
traced, against 0.63 s. WHEP freezes more often because its buffer stays below a retransmission's time. A larger
`jitterBufferTarget` was not tried, and would probably give it few freezes at less delay than ours.

## Decode-only frames

The presented pictures showed that Chromium has this fault too. Takeovers 47 frames after the keyframe, at 720p:

| Option | Takeovers with an older picture: Chromium; Firefox | Freeze, ms |
| --- | --- | --- |
| Append at once | 1 of 3; 3 of 3 | 33 to 70 |
| Append 50 ms before the position | 2 of 2; 0 of 1 | 33 to 122 |
| Append at the position, with a seek (chosen) | 0 of 3; 0 of 3 | 100 to 126 |

Each seek adds up to 70 ms of delay, which the rate has to remove. hls.js appends by itself, so there only a timer seeks, 80 ms early.
A page whose main thread is later than that can still show an older picture, and so can other HLS players.

## Cold video failovers

A channel with one viewer has no duplicate, and starting `face_blur` took 97 ms. Processors now keep a spare program. In Chromium, the
longest freeze of eight pauses was 467 and 400 ms in two runs without it, and 150 ms in one run with it.

## Firefox's sound

Its steady -20 ms, plus up to 16 ms by which a new encoder's packets are moved onto the sample grid, once gave -41 ms. The player now
appends Firefox's audio 20 ms later, and the medians are -7 to +4 ms through the faults of each role.

## WebKit

WebKitGTK 2.50 under Xvfb has no `changeType`, and with frames its `readyState` stays at 2: it shows the picture at each seek and never
plays. These changed nothing: no rate changes, a single seek, 9 s of buffer, an infinite or a finite duration, and a second `play()`. The cause is
not known. HLS plays there, so the player changes to it after five seeks without `canplay`. This says little about Safari, whose media
engine is another; its reported stutter at each change of `playbackRate` could not be examined.

## Full links

Four native viewers of 2.5 Mbit/s on a link of 4 Mbit/s timed out with "no data for 437 ms". With timeouts that grow with the lag, their
network namespace opened 40 and 39 connections in 15 s, against 62 and 54. The edge still closes such viewers with `too_slow`; the other
connections were not traced.

`measure_full_link.py` now counts them. Three further changes were measured only together: after a hedge has lost, the timeouts stay 1 s longer until the backlog
has arrived; so do those of a message that arrives slowly; and new handshakes inherit up to 1 s. Four viewers for 15 s, three alternating runs:

| Link, kbit/s | Connections before | After | Received kbit/s before | After |
| --- | --- | --- | --- | --- |
| 8,000 | 16, 17, 27 | 11, 15, 7 | 5,112 to 6,245 | 6,161 to 6,853 |
| 4,000 | 22, 20, 23 | 12, 14, 13 | 2,664 to 2,901 | 2,962 to 3,051 |
| 1,000 | 25, 34, 34 | 21, 19, 23 | 196 to 549 | 476 to 712 |

Four are the first connections, and up to four follow `too_slow`. The rest probably come from losses at the start, before a viewer has any evidence about
its link. Longer timeouts for every new viewer would remove them, but would slow its failover. Whether a full link caused the disconnects of the
run with 2,000 channels is still not proven.

A page that keeps the best rendition opened no hedge in 15 s on a full link, in six runs, and reconnected once in each.

## Several HLS players

Three players of one language did not stall, probably because Chromium shares equal requests. Four of different languages stalled 3 to 9
times per 8 s. Plain polls instead of blocking reloads still stalled. Polling until the playlist has changed, and only then sending
the blocking request, gave no stall.

## A default buffer of 180 ms

The target became 330 ms from capture to picture, with freezes of at most 150 ms. One run each in Chromium, over TLS, on a machine with at most 1% idle time:

| Buffer of 180 ms | Delay, ms | Freeze at a pause; a kill, ms |
| --- | --- | --- |
| Edge | 300 to 323 | 50; 36 to 50 |
| Merger | 317 to 375 | 50 to 67; 40 |
| Audio processor | 301 to 416 | 33 to 50; 34 to 50 |
| Video processor with a duplicate | 400 to 451 | 119; 130 |
| Video processor without one | 541 to 606 | **333; 383** |
| Coordinator, which no frame passes | 305 to 317, and once 599 | 37 to 50; 59, and once 333, which was not traced |

The delays are those of the 3 s after the fault; a freeze adds its length until the faster rate has removed it. With 350 ms the delay was 477 to 488 ms, and the freeze without a duplicate 117 to 267.

No buffer within the target hides a cold video failover, whose [gap](video-failover.md#real-h264) is 170 to 560 ms. Popular channels have a duplicate, and such a failure is rare, so the lower delay is the default, and
`delay: 'smooth'` is the former one. The player cannot choose by itself, because edges do not know which channels have a duplicate.

Audio holds each bundle for three packets, or 64 ms: one for AAC's overlap, one that FFmpeg's encoder keeps, and one for the noise suppressor's window. That was not changed.

The first of these is inherent. The second needs another encoder, and the third a causal filter, which would change the sound's phase against raw packets at a splice. Each would save 21 ms.

## Freezes of 333 ms

Many freezes lasted 333 ms, whatever the fault. Pauses of the ingest for 80 to 250 ms showed why: in most of them, Chromium fired `waiting` before the player's rate of 0 took effect, and then
needed 0.3 s to resume. The player now holds with 120 instead of 100 ms left. The buffer stays 180 ms, unless the jitter exceeds 58 ms. Fourteen alternating pauses of 150 to 215 ms each, at 360p and a load average of 60 to 70:

| Held with | Stalls of the element | Freeze, ms: median; range |
| --- | --- | --- |
| 100 ms left | 7 | 233; 33 to 366 |
| 120 ms left | 1 | 123; 49 to 316 |

The buffer also follows the failover time: after two gaps of 150 to 500 ms within ten minutes, it covers all but 100 ms of the second-longest. Only a unit test covers that.
Sizing it by the first one would cost every viewer ten minutes of delay for a fault that rarely repeats.

Three runs of `measure_player.py` in Chromium followed. The cluster, the encoder and the browser shared four cores with other work, at load averages of 51 to 152 on 32 cores, without steal.
The delay was 386, 302 and 340 ms.

| Freeze, ms | Pause | Kill |
| --- | --- | --- |
| Edge | 100, 133, 167 | 200, 50, 100 |
| Merger | 433, 100, 50 | 200, 33, 50 |
| Audio processor | 167, 33, 39 | 150, 200, 267 |
| Video processor | 333, 533, 450 | 483, 267, 483 |
| The same with a duplicate, in three further runs | 650, 326, 120 | 233, 176, 300 |
| Coordinator, which no frame passes | 133, 50, 100 | 233, 217, 233 |

The last row is the machine's noise, so **these runs neither confirm nor refute 150 ms**, except that a cold video failover misses it. They need repeating on an idle machine.
