# Finding a late hop

**Problem.** The dashboard called a channel healthy whose uplink was a second late. Only the leader attributed delay. It could not see the edges, could not tell the publisher from the ingest, and forgot a constant
delay within a minute, because its baseline rises by 2% of the elapsed time.

| Option | Verdict |
| --- | --- |
| The admin server polls every node's samples, as a fleet run does | Not built. It needs 120 TLS handshakes a second at 600 nodes, on each of three coordinators |
| Times inside each unit and bundle | Not built. It changes the log and the client protocol |
| Nodes push their samples, and the active coordinator joins them | Built. A channel adds about two samples a second, and no message on the data path changes |

Samples alone would miss a paused processor: a hedge hides it within about three frames, and one frame in 128 is sampled. The leaders therefore also report the late frames that they count anyway.

Clocks are aligned by the fastest of a node's last four reports. A long window would be more exact, but would hide an edge whose own traffic is delayed, since no viewer reports to the coordinator.

**Wrong at first.**
- A new subscription starts at a keyframe, so its old frames would have looked late at the edge. An edge now samples only from a subscription's second second on.
- The samples used the loop's clock and the status the coordinator's observed time, which omits pauses. Every late hop was "last seen -14,165 s ago" and the plot was empty, while the test passed, since it only read the hops' names. A screenshot showed it.

The history is not stored, so a coordinator failover clears it. Its memory is about 7 kB a channel for the plot, by calculation.

## The wrong processor

A tester paused a video processor, and the tables named an audio processor. The leader looked for the blocking processor once per run of late frames, so that a failover would not pass the blame to the successor. Slightly late audio had opened that run.
Looking at every unit would blame the successor again. The leader now splits the current lateness among the tracks that have blocked the output while it grew, and names the processor that the longest one had when its wait began.

The event for an avoided node gave its share of the last 30 s, which is just over the threshold of 0.5% whenever it fires. It now gives the worst second.
