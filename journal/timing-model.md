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
