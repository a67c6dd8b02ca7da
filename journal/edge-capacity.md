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

## The viewers of a failed edge

`edge_loss_tls` still had gaps of 2,284, 822 and 1,251 ms. A log of each survivor's handshakes and threads, on an idle AMD EPYC, showed two causes, and the simulator a third.

- **All viewers went to the same survivor.** Those of one edge have the same address list, and took its next entry. That edge refused up to 102 handshakes, while the other waited for the hedges.
  The hedges' random choice was uneven too: it took the first usable address after a random index, which gave the dead edge's successor two thirds.
- **A session ticket is about a tenth of a handshake,** and a displaced viewer's ticket is of use only at a later visit. None is issued while over 32 viewers wait.
- **The reserve had no margin.** Three edges at the admission limit give two edges a load of exactly 1, and the simulator then refused 33 displaced viewers. They may now raise it to 1.1.

| Cut to 16 s, alternately | Longest gap, ms | A survivor's most handshakes in 250 ms |
| --- | --- | --- |
| Before, except for the hedges' even choice | 1,083; 855 | 182 to 231 |
| A random next edge | 1,015; 747 | 175 to 226 |
| Also no tickets | 678; 677; 682 | 207 to 257 |
| Also the margin, which none of these runs needed | 720; 885; 883 | 202 to 242 |

The last two rows differ only by the machine's state, so its noise is as large as each gain. With all three, the scenario as written gave 677, 889 and 724 ms without a refusal.
Beside a real player it gave 860, 789 and 954 ms, and the player froze for 467, 317 and 533. `edge_saturation` passed three times, with gaps of 148 to 198 ms.

I expected the refusals of a stalled edge and duplicate handshakes to matter. The logs had no such refusal, and at most 3% of the begun handshakes were wasted.

The checker had reported no stall for the gap of 2,284 ms, because it excused every viewer that was refused for capacity. It now excuses one that has had a frame only if two edges are impaired.

## What stands in the way

During the surge, a survivor's writes take 50 to 60% of its core, its 550 handshakes 35 to 40%, and HTTP the rest. The gap passed 1 s from a load of about 0.55, and admission allows 0.67.
A lower limit would refuse part of that scenario's 3,300 viewers. Holding writes for longer than 70 ms would free a little, but the viewers would take the silence for a failure.

`edge_saturation` fails with TLS, in one run beside the real player. The edge admitted 1,746 viewers, whose longest gap was 171 ms, and 2,116 others waited over 2 s for an answer.
Probably the retries of 8,500 refused viewers need more handshakes than the rest of the core can do, and those that the queue refuses get no retry time. That was not measured. A second run, without the player, admitted 3,112 viewers with a longest gap of 220 ms, and had 3,419 stalls.
They began after 15 s, with 4,000 to 5,000 viewers refused. By the code, a client whose handshake is closed unanswered retries within 0.5 s, which keeps the queue full. A fix needs a refusal that costs no handshake.

Network bandwidth and HLS viewers are not part of the prediction, and an edge that loses CPU time after admission sheds nobody.
