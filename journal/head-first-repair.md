# Repairing the head of a log first

## Problem

A new replica copied the whole retention before it could vote, eight channels at a time per receiver, which took longer
than the retention itself. On 100 machines with a merger replaced every 9 s, second failures then cost quorums: gaps of 6 to
10 s and 1,148 missing units. Repair also stopped for good while etcd commits took over 500 ms, because each slow commit
counted as an outage of the coordinator.

## Design

| Question | Chosen | Rejected without building it |
| --- | --- | --- |
| Where a replica starts | At what the latest committed checkpoint needs | At the commit index: it could hold acknowledged units that it cannot output. A playout delay earlier: up to 30 s of log, which history brings next anyway |
| Direction of history | Newest first | Oldest first copies what is about to expire, and helps recent cursors last |
| What a lagging follower had | Kept as a fragment, and joined when the gap closes | Discarding it may delete the second copy, and fetches a retention to mend seconds |
| Who serves history | Any node with the entry's index and term, which proves all before it | The leader alone |
| When a former member deletes | Once two voters report the history | At the membership change |

## What failed

The first version started two checkpoints back after 2 s of silence, and sent one chunk at a time beside history. It passed
`merger_churn` (gap 661 ms at machine load 65) and the 100-machine run (no violation, gap 635 ms). But 10 of 800 simulated
fleets with slow disks and failures 3 s apart still stalled. These changes were made together, so their gains are not separated:

- The head starts one checkpoint back, two chunks are in flight, history waits while a node copies heads, and a new member no
  longer fetches the head that its leader is already sending. The repair delay is 1.5 s.
- A merger that could send but not receive, or whose disk was full, looked healthy to the coordinator. Leaders now report it.
- Two congested mergers passed a leadership back and forth every 200 ms. A congested leader now stays unless the others form a quorum.

A simulator test found that a cursor failed on history that was not synced yet. Writing the model showed that one round of
"I lack it" proves nothing, because an entry can move between two answers.

## Result

In `merger_churn` at machine load 35, with default settings, the longest gap was 175 ms. For the 8 of 11 failures after which two
voters held every history, the silent merger had left all placements within 1.7 to 2.0 s. In the other three, a second copy of the
history took up to 15 s, on one shared disk. Such history now goes first, and rebalancing waits for it.

## Completed searches

| Model | Bounds | States | Time, on a busy machine |
| --- | --- | --- | --- |
| `history` | 4 nodes, 3 entries, 1 loss (the test suite) | 0.7 million | 2 s |
| `history` | 5 nodes, 3 entries, 1 loss | 112 million | 17 min |
| `restart_rule` | Last copy after 2 losses (the test suite) | 1.1 million | 3 s |
| `restart_rule` | The same, and a restart at any time | 30 million | 92 s |
| `restart_rule` | 1 loss and 1 rollback | 70 million | 4 min |
