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

## Power loss during buffered writes

**Question.** A merger writes through the page cache while a peer is down or lags. Do its acknowledged units survive a power loss?

**Method.** Commit f3bff71 with the default configuration, on the machines above but with three mergers. `bench-shard` ran 20 channels
at 2.5 Mbit/s and 120 viewers. Ten channels had a playout delay of 3 s, so their last acknowledged units had to come from
disk. Before each power loss, one merger was paused or partitioned for 6 s. Samples of `/proc/PID/fdinfo` confirmed that
the other two had their segment open without `O_DIRECT` at every cut. The log audit does not run in this mode.

| Run | Power losses | Acknowledged units | `missing_unit` | `late_resume` | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| The two current mergers, 0.5 to 0.8 s apart | 3; the last lasted 8 s, beyond the quorum timeout | 134,560 | 0 | 194 | 3,194; 11,052 with the last |
| All three mergers at once | 4; one during the catch-up, one with disks limited to 300 operations/s | 150,560 | 0 | 38 | 2,209 |
| Control: all three, with `fdatasync` replaced by a no-op | 1 | 44,076 | 4,741 | 64 | 5,744 |

No other kind of violation occurred, so no acknowledged unit was missing, repeated or changed in the first two runs. The control
shows that this power loss drops unsynced writes, and that the checker reports it. Both real runs count as failed because of
`late_resume`, which `bench-shard` reports for any silence over 2 s, and neither was repeated.

The machines' power loss never tears a 4 KiB block and keeps all `O_DIRECT` writes, so it does not test a disk's volatile cache.
