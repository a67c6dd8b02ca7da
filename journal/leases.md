# Leases, failure detection and fallback

**Problem.** A failed processor should cost no raw frame and at most 500 ms, without moving leases on ordinary bursts.

## The leader grants, not the coordinator

An etcd lease lasts at least 1 s and its expiry is up to 0.5 s late. The channel leader already holds the raw units and
receives the results, so it can grant and check the epoch in one place and needs no coordinator to do so.

## Falling back one unit at a time does not work

A video fallback ends the epoch. If only the expired frame fell back, the next lease would start on a frame with 33 ms
left, miss that deadline, and end again, for ever. All waiting units therefore fall back together, and the next lease
starts on fresh ones.

## Judging slowness

The first rule was "no result for the stage's latency plus 250 ms". It is too strict for a new lease, whose first result
also waits for the replay: in `cpu_bound` that is up to 150 ms of decoding before 150 ms of work, against a limit of
400 ms, and each false verdict throws that work away. The first result now gets latency plus 500 ms. The declared latency
includes jitter and bursts, so `translation_failure` moves no lease for its 250 ms bursts.

A silent or slow processor keeps its lease when no other has room. If every processor looks silent, the fault is more
likely the merger's own, and falling back at once would publish raw frames for nothing.

## No prepare record

The starting design logs a record that consumes the epoch of a planned move. An epoch is the term plus a counter, and a
term has one leader in one process life, so the counter can live in memory. Only the grant is logged.

## Cold replay by default

After a SIGKILL the measured recovery is 175 to 225 ms with a 150 ms stage, so detection, grant and replay together take
25 to 75 ms, including the frame interval. A [standby that only decodes](warm-standby.md) gains nothing with cheap
decoding, and about 135 ms late in a group of pictures at 2.5 ms per frame; it is behind a switch. One that also processes
would save the stage's 150 ms at twice its cost, and was not built.

## A fixed timeout, and results in the log

An [adaptive silence timeout](failure-timeout.md) did not clearly reduce false suspicions under CPU contention.
[Omitting results from the log](processed-payloads.md) halves the disk bytes, but they cannot be recomputed exactly.

## Balancing without a coordinator

Every merger sees the same imbalance, and would overshoot together. Each moves a quarter of its share per 100 ms, rounds
at random, and requires the target to stay two tracks below the source.
