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

Links, leases, elections and client hedges derive their timeouts from `Timing`. The coordinator's, and many in the edge and the
gateway, are still constants.
