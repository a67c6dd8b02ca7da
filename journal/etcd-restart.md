# Restarting an etcd member whose disk may be old

## Problem

etcd trusts its data directory. Two members on old copies form a quorum while the third is down and lose
acknowledged writes, and a member cannot tell that its disk was rolled back.

## The first design, in 0.1.0

| Option | Result |
| --- | --- |
| Always start on the disk | Loses writes in the case above. Not built |
| After an outage, always `--force-new-cluster` on the most current disk | One code path, but that flag keeps only entries that the stored commit index covers, and that index may lag the last acknowledged write. It also leaves the metadata on one disk until a learner is promoted. Kept for when resuming cannot work; see below |
| Rejoin as a learner if the others have a quorum; otherwise start members in log order until they are a majority | Chosen at first. The first quorum must contain the most current log, so the comparison needs only the stopped members' positions, read from their write-ahead logs |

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

The first fix let the third member resume after 5 s without a quorum: 31 of 31 attempts recovered, in at most 6.3 s.
A review rejected it, because the two less current members could then elect a leader. It found two more defects:

| Defect | Evidence | Fix |
| --- | --- | --- |
| The most current member cannot campaign, and two old disks may | In a test with two old disks, the members returned the old value with the first fix | After 5 s all members stop, and the most current one founds a new cluster. 10.5 s for the whole test, 3 of 3 |
| `--force-new-cluster` dropped the last acknowledged write, and the members then returned different values | A test with a write past the stored commit index failed 3 of 3 | The supervisor first appends a state record that commits the whole log |
| A disk rolled back to when its member was the only voter elects itself | By reading; not reproduced | A marker file stays until the member has seen a second voter. A marked disk never resumes |

Committing the whole log is safe: it is the most current of all members, so it holds every acknowledged write, and its
other entries had an unknown outcome. The price is that the supervisor writes one record in etcd's log format, which it
already read. `etcdctl snapshot restore` would avoid that, but it reads the backend database, which lags the log.

A first regression test replaced every member id before the rollback. It passed without the fix: the members with
removed ids exited three times each, and so counted as failed disks.

## Only public interfaces

Reading and writing etcd's log tied the supervisor to one undocumented format. It also recognized a lost promotion by
an error's text, and erased a member's data before its removal had committed. The hard part of replacing it is to
compare stopped disks.

| Option | Verdict |
| --- | --- |
| Start all three and let Raft elect | One rolled-back disk and one lagging disk outvote the only holder of a write |
| The supervisor stores the last revision that it saw | It lags by its polling interval |
| Ask an isolated member for its status | Not built: as far as we know, etcd serves clients only after it has had a quorum |
| `etcdctl snapshot save` and `restore` | Another package, and it still needs a running member |
| Run `--force-new-cluster` on a copy of each disk, read it through the API, and write the most current one into a new cluster | Chosen |

No member votes on an old disk any more, so the resume order, the unconfirmed-membership marker and the three defects
above are gone. Three things make it safe:

1. `--force-new-cluster` drops entries past the stored commit index. So each commit is followed by a second write,
   which stores that index on a majority before the first is acknowledged. This doubles etcd's syncs.
2. A new cluster counts revisions from 1, so an old leader's revision could match again. A generation key is part of the fence.
3. A new cluster serves only once a majority votes. Until then each coordinator keeps its previous directory.

| Case | Result |
| --- | --- |
| One restart, with any disk | It joins as a learner, and its old data is erased after that |
| Total power loss | A majority of the disks yields each acknowledged write |
| The same, and one disk is old, empty or damaged | One disk still yields it, and all are compared |
| A single coordinator | The same path. Only running nodes can reveal that its disk is old |
| Data of 0.1.0 | Generation 0. It has no second writes, so after a crash its very last commit may be missing; the directory is then restored from the nodes |

On a busy machine, a single coordinator was active 0.5 s after its first start and 0.9 s after a restart. A script
killed one to three of three coordinators under a stream of revocations, erased or rolled back one disk in most rounds, and often
killed again during the recovery. In 68 rounds none of 847 acknowledged writes was lost. Writes resumed after a median of
1.5 s. At least seven rounds took 4.8 to 10.2 s, which we did not trace; the learner's timeout is 5 s and the command's 10 s.
A killed cluster of 0.1.0 came back with its channels.

What failed:

- The test of the second write passed without it, 5 of 5: etcd committed its database while the test copied the disk. With
  etcd stopped first, it loses the write in 5 of 5 runs without the second write, and in none with it.
- For an operator's etcd we first limited transactions to its default of 128 operations. The events that commit with the
  directory need more, so the store tests the limit and names the flag.

Only etcd 3.4.23 was run.

## Assumptions about etcd 3.4

| Assumption | Source | Result |
| --- | --- | --- |
| A transaction is atomic and has one revision; a timeout leaves its outcome unknown | etcd's "KV API guarantees" | Holds. A resent transaction is fenced by the leader key's revision |
| A range request is linearizable unless it asks otherwise, so it proves a quorum | The same | Holds |
| One learner at a time, and it counts in no quorum | The learner design, as quoted in siderolabs/talos commit eefe1c21c | Holds |
| The stored commit index covers what was acknowledged | etcd-io/raft#300, etcd-io/etcd#14143 | **False**: it is synced only with a later entry or vote |
| `--force-new-cluster` keeps the log | etcd-io/etcd#13230, #20055 | **False**: it discards entries past the stored commit index, membership changes included |
| Members agree after `--force-new-cluster` | etcd-io/etcd#14009 | **False** in that report, and in the test above until the whole log was committed |
| A member always starts after a power loss | etcd-io/etcd#14098 | **False**. After three exits its disk counts as failed, and it rejoins as a learner |
| `--force-new-cluster` works on a member whose log removes it | etcd-io/etcd#13848 | **False**: etcd panics, which also counts as a failed disk |

## Joining on a slow machine

2 of 31 fresh clusters never formed. A learner had 5 s to catch up and then began again from nothing, and after 10 s a
waiting member removed the other's learner. Now a member announces its join and surveys again before it changes the
membership, the member with fewer failures goes first, and timeouts double with each failure, up to 32 times.

500 of 500 starts of three coordinators formed, three clusters at a time on four cores. The 250 beside four busy loops and a
writer that synced 4 MiB every 50 ms took 0.63 s at the median and at most 0.87 s; the others took 0.50 and 0.71 s. None needed a
second attempt, so that load did not reproduce the fault. The regression test does, by delaying each learner for 5.5 s.

## A learner that exits at once

After joins were serialized, 2 of about 95 local clusters on other machines still never formed, with the same three messages as before.
All three have one cause. The learner's etcd exited at once, so its promotion failed and it was removed. etcd derives a member's id from its
URL and the current second, so adding it again within that second gave "member not found".

The launcher chose ports below 32768 and assumed that no outgoing connection takes those. With the ephemeral range set to 10240 to 32767
and 3,500 outgoing connections, 4 of 6 starts hung, and etcd logged "address already in use". The launcher now keeps each port bound
until it exits, and 6 of 6 start. Machines of the same image as the two that hung have the range 16384 to 32767.
A coordinator now also logs etcd's last line when it exits.
