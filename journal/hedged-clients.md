# Hedging by publishers and viewers

## Problem

A silent or cut-off ingest or edge cost viewers 470 to 650 ms, because a client waited 400 ms and then closed its
connection before it opened the next. A shorter timeout would have turned each late heartbeat into a gap.

## Design

A client keeps its connection and repeats its request elsewhere after 80 to 120 ms of silence, or later if its servers
have been late before. Heartbeats keep a stalled publisher from looking like a failed edge. A server that drains, or whose
mergers are all silent, sends `SwitchServer`. A client asks for that message with a leading `Heartbeat`, which 0.1.0
servers accept; they would refuse a new field or type.

## Measured

Longest gap in ms. `silent_nodes` ran on an idle 32-core machine.

| Fault | Simulator | `silent_nodes` |
| --- | --- | --- |
| Ingest paused; cut off | 120; 113 | 128; 146 |
| Edge paused; cut off | 132; 71 | 140; 172 |
| Drain of either over 20 ms links; planned move of the leader | 34; 35 (a frame is 33) | |

Without faults, edges used 3% more CPU than in 0.1.0, and ingests 7 to 14% more. The likely causes, not profiled, are the
20 ms tick and the retained group of pictures.

## What failed

The first version took 290 to 330 ms for edge faults. The first guesses were that all viewers chose the same next edge,
and that its descriptor table had to grow; fixing both gave 260 to 280 ms. The main cause was that a viewer waited 140 ms
for a new feed's join point before it read at its own cursor.

False alarms, with 2,400 viewers for 26 s and two edge faults: 1,499 resumptions at a load average of 22, nearly all at the
faults; 4,699 at 45, when event loops ran 20 to 60 ms late. Each costs a connection and no gap.

## The retry storm

A viewer closed an unanswered connection after 400 ms, and opened the next. Once an edge's queue of handshakes was longer than that, it served only clients that had left. On separate
machines, the same timeout sent a few viewers of a silent edge back to it, and made their gap 1,007 ms where the others had up to 565.

A viewer now closes a connection only when another has won, or after 2 s without progress, and its hedges follow the retry policy. 600 simulated viewers of two edges that need 5 ms for each
connection, closed or not, are all served in the least possible 1.5 s. A second connection to the same address waits for 250 ms more, and exists for load balancers.

Publishers still leave after 400 ms, or 560 within a TLS handshake. Each of their requests fences the earlier ones, and an ingest has few of them.
