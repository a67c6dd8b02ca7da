# What an edge admits

**Problem.** In `edge_saturation`, an edge of one core stalled all its viewers for 7 to 18 s from about 6,000 on, and refused none. It refused at 150 ms of
lag, but viewers hedged at 100 ms, and those with a cursor were never refused. In `edge_loss_tls`, the viewers of a dead edge got nothing for 18 s.

| Option | Outcome |
| --- | --- |
| A lower limit on the lag | Not built: lag shows overload only when viewers are late, and gives no reserve |
| The loop's utilization | Not built: a loop with many small channels fills its core with small batches while 15 others idle, so edges of ordinary runs would refuse |
| A configured number of viewers per core | Not built: the cost varies fivefold with TLS, bitrate and machine |
| Process CPU time | Not built: the handshakes of refused viewers would keep the edge full |
| A nominal cost per write and byte, scaled by the measured CPU time of the loop and its write threads | Chosen |

All figures are single runs on a shared guest of 32 cores with 0 to 31% idle time, on which a core did about half of its usual work. None is from a quiet machine.

| `edge_saturation`, without TLS | Peak viewers | Longest gap, ms |
| --- | --- | --- |
| The prediction, and clients that keep their attempts | 2,646 | Over 7,000; the load ran out of descriptors |
| Also refusing while it catches up | 5,342 | 707; the same |
| Also backlogs in writes of 64 KiB | 6,607 | 197 |

| `edge_loss_tls` | Peak viewers | Longest gap, ms |
| --- | --- | --- |
| The prediction, and clients that keep their attempts | 2,934 | 18,023 |
| Also coalescing at the first resumptions, and encryption without copies | 3,340 | 1,064; 1,117 beside a real browser, which froze for 333 |
| The same with 36% steal | 1,612 | 2,994 |

On an idle machine of 32 cores, in three alternating runs each:

| | 60ab4fd | 4b9bdd9f |
| --- | --- | --- |
| `edge_saturation`: violations | 3,741; 13,794; 15,243 | None |
| Its longest gap, ms | 4,104; 11,570; 9,487 | 161; 170; 174 |
| `edge_loss_tls`: longest gap, ms | 18,001; 18,026; 18,025 | 1,618; 782; 1,849 |

## What was found

- **A saturated edge had two stable states.** With 5,342 viewers it used half of its core until one long iteration, and all of it ever after. Writes of
  100 to 200 KB exceeded the sockets' buffers, and the rest was copied for each viewer instead of spliced, which kept the iterations long.
- **A stall fed itself through hedges.** After a pause of 0.6 s, an edge at 40% needed 3 s to recover, while it also sent backlogs to the hedges of its own viewers.
- **The cheapest of the last twelve samples was a bad estimate.** Each lull admitted more viewers, up to a true load of 1.2. The lower third replaced it.
- **CPU time alone misses a shared core.** An edge that got half of its core saw spare capacity. The time is now stretched by the loop's busy time, by at most 2.5.
- A join costs about 1 ms for its backlog, and with TLS 0.7 to 0.9 ms more for the handshake.

## What stands in the way

`edge_loss_tls` misses its 1,000 ms on that machine. Each survivor needs 560 handshakes, which is 0.45 s of CPU time, while its writes take 55% of the core. Holding
writes for longer than 70 ms would free more, but the viewers would take the silence for a failure.

Four more runs had gaps of 939 to 1,049 ms, and no refusal. In a profile of the surge, handshakes got a third of each survivor's core, and over half of that was OpenSSL's libcrypto.

Network bandwidth and HLS viewers are not part of the prediction, and an edge that loses CPU time after admission sheds nobody.
