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

A step is an outlier if a later frame returns to the old clock, and a real gap if the other source or the local clock has
advanced as far. Otherwise it is a jump. While the offsets differ, a source that is irregular or falls behind tries the other's.

## What the property test found

It draws 40 s streams with about twelve outliers, jumps and resets each, a 32-bit wrap, up to 30 ms of jitter on one source
and up to 200 ms of lag. The first version failed 43 of 1,000 seeds.

- A source adopted the other's old offset when both were jumping. It now looks for the same jump among the other's waiting frames.
- A common jump was measured on a jittered timestamp, which added that jitter to the skew. Always measuring on audio was
  wrong in the same way (up to 57 ms). It is measured on the steadier clock.
- Audio anchored on its first packet, jitter included, and re-anchored on any 200 ms that lay to one side. It now
  starts at the middle of the first 200 ms, and tolerates three times the jitter that it has measured.

The other failures were inputs without a right answer, and the generator now leaves them out: lasting steps under 700 ms,
which may be a loss or the encoder's own offset, and jumps of one clock under jitter, whose size is known only to within
that jitter. The timeline follows the encoder for steps up to 500 ms. After these changes 5,000 seeds pass; CI runs 300.
