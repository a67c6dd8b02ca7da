# A second merger fails during the repair of the first

**Problem.** Every loaded scenario left the cluster at least 10 s between merger faults, and the simulator's channels are
so few that a repair is instant. Nothing measured how long a repair takes. A review then noted that the catch-up of a replica
was paced even when the quorum needed it. The first scenario written for that, `lagging_quorum`, lost channels for good.

**Method.** 50 random scenarios of 60 to 100 channels at 2.5 Mbit/s, two at a time on one disk. In each, faults follow one
another after 0.3 to 5 s, on up to three roles at once. [Another entry](fault-chains-clients.md) has the roles other than mergers.

| Finding | Cause | Fix | Its own effect |
| --- | --- | --- | --- |
| A pause of 6 s, then a kill: 47,446 units without an answer | The lagging voter waited for one of two repair slots, and read at the background pace | A voter that the quorum needs has 16 slots of its own, and prefetches | No violation; gap 2.6 and 3.6 s |
| The same | After 5 s publishers left a log that had a leader and was catching up, although two mergers cannot place a new one | They wait in that case | With a pause of 16 s: no violation, gap 10.9 s |
| Gaps of 2 to 5 s when a fault came up to 5 s after the last had ended | Repair managed two channels a second, and the waiting ones fell further behind | [Buffered writes while a peer lags](log-reads.md#the-paced-prefetch-never-kept-up) | Repair after a pause of 6 s: from over a minute to 4 s |
| Three drains in 18 s: 4,608 `missing_unit` | Each merger exited after 20 s, the last with the only copy of 64 channels | The timeout restarts while dependent channels are being repaired | Not measured apart from the faster repair: no violation. It is now `merger_replacement`; its gap was 193 ms in one run and 8.2 s in another |
| A drain 3 s after a restart: gap 2.4 s | The directory lists a lagging merger as up | The leader tells a follower that it is needed | Not measured apart |
| The leader dies 2 s after another merger's restart: no output until it returns | The restarted replica fetched only from that leader, and stopped fetching when it asked all members again | It fetches from any voter, in any round | 150 channels: gap 7.2 s; 4.2 s with the first half; 1.7 s with both |

Before and after all of them, alternately, on an idle machine:

| Scenario | Figure | Before | After |
| --- | --- | --- | --- |
| `lagging_quorum` | `unacked_unit` | 11,670; 16,443; 17,807 | 0; 0; 0 |
| | Longest gap, ms | 8,445; 8,304; 8,268 | 871; 910; 949 |
| `peak_churn` | Added p99, ms | 13.0; 15.0; 13.9 | 16.8; 14.1; 16.4 |
| | Channels per core | 28.7; 27.7; 29.1 | 28.3; 27.7; 27.4 |

## What remains

Of the last 31 scenarios, eight had a gap of 7 to 12 s. In each, a second merger failed while the first was still restarting or
its replacement was still being filled, so some channels had one current replica. None lost a unit. One reported `late_resume`,
because processor faults fell into that outage. Another scenario, with one merger gone and 500 ms syncs on a second, still does so too.

Filling a new replica takes a little longer than the retention time. Starting it from the latest checkpoint would take a second
or two, but it could then serve no older cursor, and retained units would lose a copy. That was not built.

## The checker's false alarm

On a starved machine the benchmark reported thousands of `under_replicated_ack`. Its audit thread was 80 to 90% busy at peak load,
so after a stall it never caught up, and the mergers reused the files that it had yet to read. `peak_churn` with 100 busy loops for
12 s left 118,940 units unverified. The audit now reads four logs at once while it lags, which left none in a repetition. What it
cannot read fails the run under its own name.
