# A budget for repairs

**Problem.** Backfill was paced by CPU time alone. In `repair_on_busy_disks` it filled the disks, and 22 of 32 shows ended.

**Choice.** A chunk starts only while no live unit waits for the loop or the disk, with a small reserved share. A rate that halves at
each delay was rejected without building it: on a slow disk every chunk causes a delay, so an idle disk would copy at the minimum.
A follower paces the head of a log by withholding its acknowledgement, which needs no new message.

| Step, one real run each, with the old shedders | Violations | Added delay p99, ms | Longest gap, ms |
| --- | --- | --- | --- |
| History only | 15 | 451 | 798 |
| Heads too; commits once per frame also arrived in between | 0 | 72 | 217.61 |

The logs suggest that zones put all 32 channels on two of the four disks, which are then about 94% busy by calculation, not 70%.
Duplicates, hedges, moves and replays are not in the budget.
