# Restarting an etcd member whose disk may be old

## Problem

etcd trusts its data directory. Two members on old copies form a quorum while the third is down and lose
acknowledged writes, and a member cannot tell that its disk was rolled back.

## Options

| Option | Result |
| --- | --- |
| Always start on the disk | Loses writes in the case above. Not built |
| After an outage, always `--force-new-cluster` on the most current disk | One code path, but that flag keeps only entries that the stored commit index covers, and that index may lag the last acknowledged write. Not measured; kept only for when most disks are empty |
| Rejoin as a learner if the others have a quorum; otherwise start members in log order until they are a majority | Chosen. The first quorum must contain the most current log, so the comparison needs only the stopped members' positions, read from their write-ahead logs |

The price is availability: with no quorum, all three coordinators must answer before any member starts.

A new cluster starts with one member and adds the others as learners, so there is a single way to join and no
`--initial-cluster` flag to get wrong.

## Measured

One run of `coordinator_faults` on a shared machine, from the process start or the fault:

| Event | Time |
| --- | --- |
| First start until a coordinator is active / all three vote | 0.41 / 0.80 s |
| Rejoin after a kill / after a wipe | 0.33 / 0.39 s |
| All three rolled back: active / directory restored | 0.82 / 2.9 s |
| All three erased: active / directory restored | 0.29 / 2.3 s |

## What failed

At first both joiners asked for membership at once. One request hung until its 2 s timeout, and the third member
voted after 2.42 s. Joining in turn, by name, brought that to 0.80 s.

## Losing every disk

Refusing a foreign cluster id keeps mergers from deleting data, but leaves admission down until every node is
erased. A rollback of all three is worse: the id matches, and channel ids would be reused. Nodes therefore send the
version they have seen. If that is ahead of the store, the coordinator collects their views for 2 s and commits the
newest. This needs a merger, ingest or edge that kept running.

## A majority that cannot form a quorum

The black-box audit killed every node 70 ms after a coordinator had rejoined. The two members that resumed first logged
"ID mismatch" and "failed to find remote peer" and elected no leader, presumably because etcd does not sync its commit
index and they had replayed different memberships. The third waited for their quorum forever. Repeating that timing
hung 3 of 3 clusters within two attempts.

The third member now resumes after 5 s without a quorum: 31 of 31 attempts recovered, in at most 6.3 s. The remaining
risk is that the two less current members elect a leader, which loses a write only if one of them was also rolled back.
Forcing a new cluster from the most current disk was not tried, because it discards entries past that commit index.
