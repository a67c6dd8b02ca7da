# Faults on separate machines

**Question.** Do the promises hold when power, network and clocks fail on real machines, instead of through the
benchmark's shims?

**Method.** 18 nodes on 18 virtual machines: 3 coordinators, 2 ingests, 4 mergers with two cores, 3 video processors,
3 audio processors and 3 edges. Two more machines ran `bench-shard` with 24 channels at 2.5 Mbit/s and 156 viewers. The
configuration was the default with 30 s of retention. A power loss killed the machine's programs without closing their
connections and dropped its unsynced writes. Traffic went through user-space tunnels, so it was slower than on a real
network. The log audit does not run in this mode, so `under_replicated_ack` was not checked.

| Run | Verdict | Added p50 / p99, ms | Longest gap, ms | Fallback |
| --- | --- | --- | --- | --- |
| First attempt | Void: one shard started before any ingest or edge had registered, and exited | | | |
| Single faults, 95 s | Passed: 180,584 units acknowledged, 179 results fenced | 20 / 131 | 1,014 | 0 |
| Power loss of all four mergers, 25 s | **Failed** with 34 `late_resume` | 20 / 1,956 | 2,236 | 0 |
| No faults, 25 s | Passed: 19.1 channels per core | 20 / 41 | 67 | 0 |

The generators print the longest gap so far, which bounds each single fault:

| Fault, in order | Longest gap so far, ms |
| --- | --- |
| Power loss of one merger, restarted after 1 to 2 s | 261 |
| A merger partitioned for 5 s | 507 |
| A video processor partitioned for 4 s | 507 |
| An edge partitioned from the nodes, but not from its viewers, for 4 s | 1,014 |
| Clock steps of +5 min on a merger, -7 min on an audio processor and +9 min on a coordinator | 1,014 |
| 2% packet loss between all machines for 15 s | 1,014 |

**Total outage.** The mergers were restarted about 1.2 s after the power loss began, and output resumed about 1 s later.
No acknowledged unit was missing, repeated or changed. `bench-shard` knows of no faults and reports any silence over 2 s,
whereas `bench` excuses it when two mergers are down. The run still counts as failed, and was not repeated.

**Edge partition.** The gap exceeded 1 s. A cut-off edge has since been changed to redirect its viewers sooner; this
fault was not repeated on separate machines afterwards.
