# Leases as state machines that outlive their leader

**Problems.** With a translator of 2.5 s, a failure cost 2.7 s and the healthy successor was evicted, because a missed
deadline ended whatever lease existed. A program that loaded for seconds never started. A new leader ended every lease, so
a merger's failure cost the stage's latency again: the "roofline" of 303 ms. A track's state was three nullable pointers.

**One rule.** A track has a holder and at most one candidate. The candidate is granted when it has the result at the watermark
and the holder is gone, failing or leaving. Hedges, planned moves, standbys and duplicates are all candidates. A fallback no
longer disturbs the candidate, which is what fixes slow stages.

**Steady fallback.** Releasing all waiting units at once puts the output ahead of the stage, so it must stall for the whole
latency again when processing resumes. Units fall back at the current delay instead. That delay first grew only while a
candidate had delivered something; simulator seed 11615 then had a successor that was always late, and a track in fallback for
good. It now grows while the candidate is ready, by one unit interval per fallback: two made a gap of 200 ms at 15 frames a second.

**Resuming.** A new leader asks the processor of the latest grant to resume. The processor returns its results only once the new
log's input has matched everything that the stage consumed.

**Covering video.** Both ways are built: a cold replay, and a duplicate on idle capacity (`duplicates.max_count = 0` leaves only the
first). A duplicate's delta frames cannot follow the holder's, so its grant carries its own frames since its keyframe as references.
The decode-only standby of [warm-standby.md](warm-standby.md) is gone. [video-failover.md](video-failover.md) compares the two.

`silent_nodes` at dcc50a2 on 32 idle cores, longest gap in ms:

| Audio pause | Merger pause | Ingest pause | Edge pause | Edge partition | Merger kill | Ingest partition |
| --- | --- | --- | --- | --- | --- | --- |
| 59 | 119 | 128 | 140 | 172 | 131 | 146 |
