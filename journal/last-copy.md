# A last copy that decides nothing

## Problem

After two of a log's mergers were declared lost, the most current copy led alone and processed its undecided units. It cannot
know what the lost majority committed after its own commit index, so a unit could get a second result and a second bundle. In 1 of
100,000 simulator seeds a frame went into a bundle that the viewer had passed. The checker needed three exemptions for this mode.

## Options

| Option | Outcome |
| --- | --- |
| Decide the remaining units as fallback, at the same bundle indexes | Rejected: two viewers differ at one index, and the last units pair differently because their successors are missing |
| Release only what all three replicas hold | Rejected: one slow merger would delay every viewer |
| Move the remaining units to a new incarnation | Rejected: timestamps go back for a viewer that has seen them |
| Output only the committed bundles | Safe, but acknowledged units on an intact disk become unreadable |
| The same, and the source units as *salvage* from bundle index 2^48 | Chosen |

A read-only copy is safe without any seal, so it also serves while the majority is only away; before, a cursor waited for the
lost timeout of 10 minutes. Checkpoints now record the commit index, so a restarted copy knows all but its last second or two as
committed. The cost: the last units are never processed, and a recorder must ask for them.

A log with two voters is different: each voter is in every quorum. If one is lost, the other may lead, and it commits once a new
learner has synced. That needs no commit on one disk.

## Related timing

With a stage of 2.5 s and a disk of 4 MB/s, copying the head took up to 1.8 s, so about one churn run in 2,000 missed the 3 s for
a repair. The copy is bound by bandwidth. Answering a new member's first query saved 190 ms, and `repair_delay_s` went from 1.5 to 1.

## Completed searches

| Model | Switches | States |
| --- | --- | --- |
| `lost_quorum` | none; `REPLACES_VOTER`; `INITIAL_VOTERS=7` | 5.0, 4.1 and 1.0 million |
| `restart_rule`, `MAX_TERM=2` | `OLD_VOTERS=3`; two lost nodes | 0.7 and 1.1 million |
| `lease` | none | 4.1 million |

The lease model found a hole that no seed had. A leader that committed nothing could send a resumed candidate a unit, and the next
leader could have an older log whose watermark was past that position. A candidate now resumes only after the term's first commit.

## A copy without a quorum

On 100 machines, a zone was cut off for 25 s while mergers were replaced with empty disks. Seven logs lost one voter to the partition,
a second 0.6 s later and the third after 19 s. The units that those two had acknowledged alone were gone: 724 `missing_unit`. For those 19 s
they were on one disk, because the coordinator changed no placement without a quorum.

Now it replaces a failed member of an interrupted log whose last copy is the only running holder. After 1 s without enough answers, the new
replica fetches the most current log. It adopts no term from that and stays recovering, so the restart rule is unchanged. If the quorum returns,
the leader follows the new placement; otherwise the copy can become the last copy. The models do not include this fetch.

The first two versions of the test passed without the coordinator's change. In one, a paused follower read the missing entries from its socket. In
the other, the coordinator noticed the failures 400 ms apart and placed a replica in between.

## Keeping the copy on two disks

The audit then removed two of a log's mergers, and failed its two remaining holders 13 s apart. Acknowledged units were lost in three of three
runs, because the coordinator changed no placement after `has_lost_majority`. It now adds a holder whenever exactly one runs. With that,
`run_audit.py --majority` passes on the seeds 12005 and 12006, which had failed. Two holders are kept and not three, because the log only waits for its
retention to end.

The next audit found a wrong answer in that change. When both holders failed 0.5 s apart, the new one fetched nothing, became the last copy, and
ended the output at once without an error. The coordinator now removes the holders when all that remain are empty, so viewers are told that every copy
is lost. The directory also records the last copy's final entry, so that a partial copy cannot replace it and end the output earlier.
The price is that such a part is not served at all. Before the majority is declared lost, no end has been output, and any surviving part serves.

In 27 further runs of `--majority`, four had `unexpected_end`. In the three whose logs were kept, both holders of an earlier log were cut off 0.5 s apart,
and the remaining holder was empty. That checker does not excuse such a loss, so it is not in CTest.
