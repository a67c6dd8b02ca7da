# What a lost packet costs

**Question.** TCP resends the last packet of a burst only after a timeout of at least 200 ms. Most links between nodes carry a few small
messages per frame. Does one lost packet cost that timeout?

**Method.** `tools/fleet/with_packet_loss.sh` drops packets at random in a network namespace. Under it, `lost_packet_cost.py` sends small
messages at a fixed interval, with 0.5% loss. One run each, with 70 to 170 late messages.

| Interval, ms | Stands for | Minimum timeout, ms | Delay of a lost message, median / maximum, ms |
| --- | --- | --- | --- |
| 500 | The connection for votes, and idle or control links | 200 | 209 / 221 |
| 50 | A link with only heartbeats | 200 | 52 / 60 |
| 33 | A link with frames | 200 | 36 / 251 |
| 500 | | 20 | 29 / 501 |
| 50 | | 20 | 28 / 36 |
| 50 | | 8 | 17 / 23 |

On a link with heartbeats it does not: the next heartbeat is acknowledged selectively, and the kernel resends at once. It does on links
without them, and when a second packet is lost too. The tail-loss probe does not help, because with one packet in flight it waits for
the minimum timeout as well. `TCP_THIN_LINEAR_TIMEOUTS` only stops later timeouts from doubling, so it was not tried.

**Decision.** Links between nodes set `TCP_RTO_MIN_US` to 50 ms, which needs Linux 6.15. In `sparse_links`, 20 ms caused 20% more packets,
because the kernel then stops delaying its acknowledgements, and 50 ms caused 2% more. Clients keep the default, because their
acknowledgements may take 200 ms.

| `sparse_links`, three runs on a busy machine | Added p99, ms | p99.9, ms | Longest gap, ms |
| --- | --- | --- | --- |
| No loss | 27, 21, 28 | 51, 50, 51 | 107, 119, 91 |
| 0.1% loss | 31, 26, 33 | 59, 64, 64 | 154, 124, 160 |
| 1% loss | 59, 61, 57 | 232, 229, 152 | 275, **694**, 294 |
| 1% loss, before this change and that to elections | 77, 80, 109 | 216, 221, 229 | 277, 288, 402 |

At 0.1% loss, 0 to 3 of 2,000 lost packets led to a timeout, about as many as there were lost handshakes. The change lowers the p99 at 1% loss,
but not the p99.9. That probably comes from the clients' connections, and was not traced. A lost handshake still costs 1 s, which no
socket option shortens. CUBIC was not compared with BBR, because the kernel refuses it as the default of a namespace.
