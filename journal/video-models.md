# Video models without codec code

**Problem.** A user's model must get pictures and return regions, and no mistake in it may show an unblurred picture.

**Who names the model.** A parameter with a path would let a peer choose what a processor executes. Instead the model is
the stage program, and `tracksplit-analyser` is its interpreter. That forks and leaves the original process to the model,
because a processor kills only the process that it started. It measures that process's descendants too, so the decoder's CPU
time, 2.9 ms per frame and lane at 720p, counts.

**The format.** Answers use descriptor 3, because libraries print to standard output. They repeat the timestamp, because
one surplus line would shift all regions by a frame. Regions are fractions: pixels sent by mistake are then out of range
and withhold the picture, whereas fractions taken for pixels would blur nothing. A repeated picture repeats the previous
*output*, because the unit's regions belong to another picture.

**Lanes for 150 ms per frame.** Each row is one run of 24 s of 720p30 on six processors of two cores, one killed after 12 s. The
machine was shared, and its load differed between the runs, so the comparison is weak.

| Lanes | `max_latency_ms` | Load average on 32 cores | Withheld of 720 frames |
| --- | --- | --- | --- |
| 6, as admission chooses | 700 | 109 | 408 |
| 6 | 700 | 91, 1% idle CPU | 57 |
| 8 | 1,500 | 73, no idle CPU | 34 |
| 8 | 1,500 | 74, 26% idle CPU | 0 |

Six lanes are 87% busy. A lane that falls behind is replaced, and its successor pays for Python's start and for decoding
from the keyframe, and falls behind again. Admission therefore plans a lane at no more than 75% of its threads, which gives seven.
