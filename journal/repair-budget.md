# A budget for optional work

**Problem.** Backfill was paced by CPU time alone. In `repair_on_busy_disks` it filled the disks, and 22 of 32 shows ended.

**Choice.** A chunk starts only while no live unit waits for the loop or the disk, with a small reserved share. A rate that halves at
each delay was rejected without building it: on a slow disk every chunk causes a delay, so an idle disk would copy at the minimum.
A follower paces the head of a log by withholding its acknowledgement, which needs no new message.

| Step, one real run each, with the old shedders | Violations | Added delay p99, ms | Longest gap, ms |
| --- | --- | --- | --- |
| History only | 15 | 451 | 798 |
| Heads too; commits once per frame also arrived in between | 0 | 72 | 217.61 |

The logs suggest that zones put all 32 channels on two of the four disks, which are then about 94% busy by calculation, not 70%.

## All optional work

`WorkBudget` now also covers hedges, planned moves, duplicates, and replays from more than 600 bundles back. Hedges, moves and duplicates
yield only to a wait for the CPU, because they use no disk. The failover from a failed or lagging processor, a drain, and the catch-up of a
replica that a commit needs never wait. Links are not in the budget: each sender of old data already yields to its link's queue.

The reserved share of heads was four chunks a second for the whole node. That is no share: a contended loop always counts as delayed, and by
calculation more than six heads at once grow faster than they are copied. The pause is now four times the wait of the live units, at most
250 ms, and one head is completed before the next. The cost in `repair_on_busy_disks` may be the rise of its p99 from 72 to 108 ms, in one
run each on a shared machine; on ten slower 8-core machines it was 183 to 584 ms, and 1,393 ms on the slowest, against a limit of 150 ms. A gain in real runs
was not shown, because the stalls under [contention](contention.md) had another cause.
