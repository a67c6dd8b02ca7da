# Fixed or adaptive failure timeout

**Problem.** A link that is silent for 250 ms moves leases and starts elections. A shorter timeout shortens the gap after
a pause or a partition; a longer one suspects fewer nodes that are only waiting for a core.

## The adaptive timeout

Each link keeps its longest recent silence, which decays by 10 ms per second. The timeout is twice that, between a
minimum and 1 s. Only a silence that has ended counts, or the timeout would grow with the silence that it is judging.
The commit "Experiment: adapt the silence timeout to each link" holds it, and the next commit reverts it.

## Method

Four clusters of real processes, one per variant, ran **at the same time** on the same four cores (`taskset`), each with
12 nodes and 9 channels at 1 Mbit/s. Their start order rotated. Beside them ran 0, 40 or 160 busy loops. The 32-core
machine was shared with builds; its load average was 115 to 185, the busy loops included.

A false suspicion is a `peer is silent` log line of a merger, ingest or edge in 15 s without a fault; one stalled node
causes several. Then one audio processor got SIGSTOP. Detection is the time until the last of the three mergers logged
it. Each cell has three runs.

| False suspicions | No busy loop | 40 | 160 | Total |
| --- | --- | --- | --- | --- |
| Fixed 150 ms | 0, 0, 0 | 2, 0, 0 | 18, 12, 14 | 46 |
| **Fixed 250 ms** | 0, 0, 0 | 4, 0, 0 | 12, 0, 13 | 29 |
| Adaptive from 150 ms | 0, 0, 0 | 0, 9, 0 | 20, 0, 14 | 43 |
| Adaptive from 250 ms | 0, 0, 0 | 0, 8, 0 | 12, 0, 0 | 20 |

| Detection, ms | No busy loop | 40 | 160 |
| --- | --- | --- | --- |
| Fixed 150 ms | 153, 150, 147 | 152, 156, 151 | 162, 164, 157 |
| **Fixed 250 ms** | 248, 251, 249 | 259, 251, 253 | 292, 343, 537 |
| Adaptive from 150 ms | 150, 148, 152 | 153, 154, 152 | 194, 441, 374 |
| Adaptive from 250 ms | 254, 250, 249 | 252, 263, 209 | 288, 379, 275 |

Detection can take less than the timeout, because the silence starts at the last message before the signal. None of the
36 runs had a violation or a fallback.

## Decision

The timeout stays fixed at 250 ms.

- Adapting did not clearly help. The totals differ by about as much as two runs of one variant do. The likely reason is
  that stalls are rare and far longer than the usual silence, so the history does not predict the first one.
- It does cost detection time: from 150 ms, up to 441 ms under contention. Its 1 s bound also exceeds the 800 ms failover
  budget. Without a measured gain it gets no switch.
- Fixed 150 ms detects 100 ms sooner, and had no false suspicion without busy loops. With 160 it had them in every run.
  `links.silence_timeout_ms = 150` suits dedicated machines on one network. These runs were on loopback, so they say
  nothing about packet loss, where one TCP retransmission takes at least 200 ms.

Three runs of 15 s cannot resolve a small difference, and no run had network jitter, which an adaptive timeout may
predict better.
