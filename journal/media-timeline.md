# The gateway's timeline

## Problem

One video frame 700 ms ahead shifted video against audio by 701 ms for the rest of the stream. The old timeline accepted
steps of 8 s forwards but only 500 ms backwards, so the outlier passed and the return from it looked like a reset. Video
got a new offset, and audio, which saw nothing irregular, never adopted it. Separately, audio restarted its sample count
at each deviation over 10 ms, so 30 ms of jitter turned 12 to 47% of the packets into silence.

## Options

| Option | Result |
| --- | --- |
| Equal limits in both directions | Not built. A smaller outlier still squeezes the following frames, and nothing reunites two offsets. |
| One offset and nothing else | Not built. An encoder that resets only one clock would lose that source for good. |
| Timestamps from arrival times | Not built. Network jitter would become skew. |
| Hold an irregular frame until later ones explain it | Chosen. Regular frames never wait; a pause costs at most 100 ms, and a jump 400 ms, once. |

## What the property test found

It draws 40 s streams with about twelve outliers, jumps and resets each, a 32-bit wrap, up to 30 ms of jitter on one source
and up to 200 ms of lag. The first version failed 43 of 1,000 seeds.

- A source adopted the other's old offset when both were jumping. It now looks for the same jump among the other's waiting frames.
- A common jump was measured on a jittered timestamp, which added that jitter to the skew. Always measuring on audio was
  wrong in the same way (up to 57 ms). It is measured on the steadier clock.
- Audio anchored on its first packet, jitter included, and re-anchored on any 200 ms that lay to one side. It now
  starts at the middle of the first 200 ms, and tolerates three times the jitter that it has measured.

That version followed the encoder for steps of up to 500 ms, and the generator left out lasting steps under 700 ms and jumps
of one clock under jitter. So one clock that stepped by 300 ms gave 300 ms of unmarked skew.

## Small steps

Two measurements now decide. The *cadence* is a line fitted through a source's last 64 timestamps; for audio its slope is the
sample count. It gives the size of a step. The *distance* is how far video timestamps are ahead of the audio that arrives next
to them. A loss leaves it unchanged, a step of one clock moves it by the step, and a network stall delays neighbours alike.

The generator now draws steps from 40 ms plus the jitter, in one clock or both, and network stalls of up to 300 ms. A second
test has only correct timestamps, with losses, stalls and packed audio, and allows no change: a wrong correction would
create skew where there was none.

| Version | Failing seeds with faults, and with correct timestamps, of 2,000 |
| --- | --- |
| Every distance must have moved; no decision in the first 16 distances | 163, 2 |
| Two thirds must; neighbours that arrive over 40 ms apart are ignored | 36, 182 |
| A gap restarts the fit's phase but not its slope; an unsettled slope proves no step back | 17, 4 |
| Six distances, or fewer in a stall; a rare equal timestamp is jitter, not a coarse clock | 1, 0 |
| The same with a wait of 300 ms instead of 400 ms | 14, 0 |

That version failed 39 and 0 of 30,000 seeds. CI runs 300, and `TIMELINE_SEEDS="0 51000"` selects more. The changes in one row
were measured together.

| Change | Failing seeds |
| --- | --- |
| Jittered video moves up to 10 ms towards its cadence; the earliest frame of a step counts, because a stall may delay the first; a stall is no jump; a run of outliers is decided once | 5, 1 of 48,000 |
| Outliers end with a step, because jitter and a wrong slope can imitate a return | 1, 1 of 51,000 |
| A frame that keeps most of a step does not end it; only an established cadence makes an ascending frame an outlier | 0, 0 of 51,000 |

These seeds guided the changes.

An audio packet that was sent twice counted as a step back of its clock, so six of them left 128 ms of skew. A step back that
leaves the distance now stays, like a loss, and so does one that is too small to show in the distance. That needed a check of the
other source's cadence: without it, one seed took a common step of 40 ms for surplus frames. Seeds up to 51,000 pass again. Of the next 17,000,
which guided nothing, one failed: [58526](bug-timeline-smooths-losses.md).

## What cannot be decided

In each case two histories give the same timestamps at the same arrival times, and the timeline follows the encoder.

| Input | The other history |
| --- | --- |
| One clock steps forward, and the muxer sorts or paces by timestamp, as ffmpeg's does. It holds that source back by the step. | The source lost that many frames. |
| A step returns the distance towards its initial value. | The encoder corrected a drift, or dropped frames to catch up. Removing those would add them up without bound. |
| Both clocks step forward by up to 500 ms. This causes no skew. | A congested encoder dropped its queue. |
| A step is within the jitter, or the clocks differ from the first frame on. | Jitter, or an intended offset. |

A forward step of up to 500 ms also stays if the 400 ms after it have too few distances: with audio in bursts of over about
130 ms, or with slides. A longer wait could decide those, but would stall the output at every lost frame.
