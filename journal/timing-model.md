# One timing model

**Problem.** Failure timeouts were constants in many files, and several assumed the default `silence_timeout_ms`. Heartbeats were
up to 75 ms apart, so nothing could be suspected before 100 ms.

| Question | Options | Choice |
| --- | --- | --- |
| How to suspect sooner | Faster heartbeats on links that recently carried data, announced to the receiver; or exact heartbeat deadlines | Exact deadlines: at most 50 ms of silence at the same message rate, so suspicion at 70 ms. The first would give about 62 ms for a second protocol state; it was not built |
| What to adapt to | Mean and variance; the largest recent lateness; the second largest | The second largest, decaying over 10 s. Stalls are rare and heavy-tailed, so a mean hides them, and the largest would slow the next detection after every real outage |
| Votes behind payloads | Priority in the send queue; a second connection | A second connection, because most of the queue is in the kernel |

In the simulator, a peer that stalls for 100 ms twice a second is suspected in at most 5 of 50 stalls.

The changed timing exposed an older race: after a coordinator's failover, an ingest that registered before the mergers got a
refusal. Refusals now wait for the grace period.

Failure timeouts derive from the configured `Timing`, or from its two fixed instances for clients and for the control plane.

**One-way cuts.** A node that can receive but not send learned of it only at the failure timeout. Mergers now report their suspicion
to ingests and edges, and no fault of `ingest_faults` gives a gap over 130 ms.

**False alarms.** `steady` with 40 channels for 34 s, at a load average of 130 on 32 cores, had no election, no moved track and no
moved publisher; its longest gap was 198 ms. Suspicions, pre-votes and cancelled hedges were not counted. In the simulator, round
trips of 80 to 140 ms cause no election and no client request in a minute, but a video track moved twice.

## False alarms, counted

40 channels ran for 40 s on eight cores without a fault, three times alone and three times beside 64 busy loops.

| | Wrong suspicions | Hedged leases | Pre-votes, elections, planned moves | Between nodes, Mbit/s | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| Alone | 0, 0, 0 | 0, 0, 0 | 0 | 445.4 | 55, 55, 61 |
| Contended | 109, 94, 57 | 1, 6, 4 | 0 | 445.2 to 445.4 | 230, 231, 230 |

The contended runs added 68 to 98 ms at the median, and had no fallback. Their false alarms cost no measurable traffic.

## The fixed durations, checked

Each duration literal and each use of `default_timing` in the links, the directory, the channel, the client and the roles was compared with the
model. Suspicion, elections, hedges, leases and the verdicts of ingests and edges use the configured `Timing`. The rest are sampling periods,
limits on media time, settings of their own, or bounds on a client or a coordinator, which use the two fixed instances. Three were not so:

- The nodes' timeout for the coordinator was nearly twice the standbys'. [Both are now one constant](coordinator-election.md#a-lost-quorum-during-a-takeover).
- A merger waits a fixed 500 ms for a new processor link before it may declare the pool exhausted, although a configured handshake may take longer.
- A backup encoder takes over after a fixed 600 ms. That is above a failover of the ingest only with the default `silence_timeout_ms`.

The last two remain. With a larger `silence_timeout_ms` they can cause an early fallback or takeover, but no wrong output.
