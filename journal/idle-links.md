# Links without work

**Problem.** At [full size](full-size.md), about 22,000 links sent 22 heartbeats a second in each direction, and most carried no channel: those from ingests and edges to
followers, and to spare processors. That is a million messages a second, on machines that are limited by packets.

| Option | Outcome |
| --- | --- |
| Open such links only when they are needed | Not built: a failover would wait for TCP and TLS, and a failed zone would cause a storm of handshakes |
| Each role marks its idle links, as the processor pool did for full processors | Replaced: it needed a handshake, and a rule in each of four roles |
| Each end announces idleness by the type of its heartbeat, after a time without work | Chosen. The receiver needs only the last message to know when the next is due |
| The suspicion of a busy link makes all links busy | Not built: at the measured 0.25 wrong suspicions per node and second, links would be busy 40% of the time |
| It sends one echo on each idle link instead, at most every 100 ms | Chosen |

## Gain

| | Before | After |
| --- | --- | --- |
| Messages on an idle link, both directions, per second | 44 | Under 6 |
| 12 channels on the 32 nodes of `dense_tls`: TCP segments a second | 27,587 | 22,125 |
| The same: mergers; ingests; processors; edges, cores | 0.53; 0.07; 0.24; 0.09 | 0.45; 0.06; 0.20; 0.08 |

That is one run each, side by side on six busy cores. The second also had the [other changes](convoys.md), which hardly apply at that load.

| Failure | Suspected; failed, ms after it |
| --- | --- |
| Of a busy link | At most 70; 250, as before |
| Of an idle link, together with a busy one | At most 105; 290 |
| Of an idle link that is then used | 30 to 55; 210 after the send |
| Of an idle link alone | At most 570; 750 |

## What the tests found

- **A node that can receive but not send** learned of that only from its leader, and took its idle links as proof that it was not cut off. The gap was 534 ms instead of 170. A peer's report of a suspicion now probes them too.
- **A pause of the machine made every link idle,** because the time since the last work included it. It is observed time now.
- **A timeout of 1 s was too short.** A channel stalled by a slow disk sent nothing, so its edges needed 690 ms to notice the leader's failure. It is 4 s.

## What remains

Two mergers have a connection in each direction, and each carries heartbeats against its data. A standby's four appends a second keep its link busy, which it needs to vote in time.
