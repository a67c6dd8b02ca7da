# Attributing late frames

**Problem.** A fleet run gave percentiles and one longest gap, but not the channel, the time or the node. A gap of 626 ms stayed unexplained.

| Option | Outcome |
| --- | --- |
| Timestamps from each hop, carried with a sample of units | Needs synchronized clocks, and changes the log and the client protocol. Not built |
| The latency of every decision on every track | 330 updates per channel-second, for frames that are nearly all on time. Not built |
| The leader's clock alone, with the blocking processor sampled only while the output is overdue | Built |

The leader compares three times with their recent minima: a unit's arrival against its timestamp, the commit against the release, and
the whole against the timestamp. Processing is the remainder. The minima rise by 2% of the elapsed time, which absorbs clock drift.

Three details were needed to name the right node:

- Late units arrive through the ingest that the publisher has hedged to, and late results from the processor that has taken over. The
  blame therefore goes to the ingest of the last timely unit, and to the processor that held the track when the output became overdue.
- A translator waits for the denoiser, and a renderer for its lanes, so the search goes upstream until a track has undecided input.
- A pause of the leader appears in whichever hop it interrupts. The loop's paused time takes precedence.

The leader cannot see the edges, so the benchmark counts late frames by edge at the viewers. A new leader has no minima, so an election
appears only among the report's longest gaps.

**What it found.** In the first seconds of `stuttering_nodes`, the report named the paused ingest (94 frames) and video processor (57).
The paused edge had 14.6% late frames, and the others at most 0.7%. The longest gaps, with their channels and times, led to
[an election that nobody could win](hedged-elections.md#an-overtaken-candidate). In a fleet of 36 network namespaces, an avoided merger
had the largest count, 74 of 165, because it had won the elections after another merger's failure. It now yields in a tie.
