# A reconnected merger made the ingests resend their retained units

**Symptom.** In `lagging_quorum`, a merger is paused for 6 s, and another is killed just after it returns. Channels were over 2 s late for 5 s, and some were suspended.

**Wrong guesses.** The move budget, the congestion signal, and the one merger that leads all channels. The traffic by message type showed the cause at once:
`CarriedUnits` took 30 times the sources' bitrate.

**Cause.** The paused merger's links had closed, so the ingests took it for restarted, and a restarted merger does not vote while another is away. For 5 s, each
50 ms without an acknowledgement therefore counted as a lost quorum, and sent up to 5 s of units to both mergers. That delayed the next acknowledgement by over 50 ms.

**Fix.** A commit after the last change of a member's link proves that the reachable members vote.

| Simulated at `--scale 10`, seeds 1 to 8 | Failed | Added p99.9, ms | Suspended channels |
| --- | --- | --- | --- |
| Before | 8 | 3,194 | 48 |
| After | 0 | 691 | 0 |

One real run afterwards, at 1% steal, had a p99.9 of 384 ms and a longest gap of 538 ms. The units are still sent once, while the head of each log is copied.
