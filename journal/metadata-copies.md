# Restoring etcd from signed copies on the mergers

**Problem.** The directory was one versioned document, kept both in etcd and on the mergers, and a merger deleted every log that it lacked. A restore had to choose between whole views: verified stores, branches,
version steps of 2^20, edit epochs and superseded clusters, in a mode that served nobody. Together with the settings in entries, that caused 48 of 356 bugs. It left nine known issues, and needed every entry on every merger. Shows were only in etcd, so a restore
could put one on air without its delay.

**Now** every fact merges by itself, and absence proves nothing. [The manual](../docs/internals/control-plane.md#copies-on-the-mergers) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| Where do shows go? | To three mergers by rendezvous hashing, as planned, or to all | To all. Three copies need repairs at each replaced node, and a start would have to wait for the holders of its name. Now any one current merger is enough. The cost: an edit goes to each merger, and a new merger gets all records, about 6 MB at 20,000 shows (estimated) |
| How do both sides find differences? | Digests of buckets at each registration, as planned, or commit ids | Commit ids. A merger whose commit the store includes has nothing new, and needs only the records after it. A failover therefore uploads nothing |
| Is a commit included? | Compare timestamps, or keep the last commit of each tenure | The latter, with a random tenure id. A clock that is set back would make a lost commit look included, and so delete logs |
| Tombstones of channels | One record each, or a set of id ranges | Neither. A store that includes a merger's commit and lacks its channel has removed it |
| The cluster id | From the credentials, a new key, or the coordinators' addresses | The addresses. Clusters without credentials have them too, and two clusters can share credentials |
| How do ingests get the settings of `channel create`? | By name, or as blocks | As blocks, only if they restrict a publisher. That needed no further message |
| Do ingests and edges contribute? | They did | No. They face the internet, and have only their own names. If all mergers and all coordinators lose their disks, only a backup helps |

## Wrong guesses

- **"The same code at every registration needs no waiting."** An erased store would send the first node a directory without nodes, channels or revocations. Nodes that have seen a later commit therefore wait 2 s. Unlike the restore mode, that stops nobody else.
- **"Merging only adds."** A day-old backup lists thousands of ended broadcasts as live, and a publisher would attach to one, with its old settings. So entries that their mergers lack are forgotten. That is safe only
  because it deletes no log, and makes all absent mergers report.
- The first version also forgot a channel whose mergers were all lost. A test showed that this drops the configuration which a takeover without a survivor needs.
- Forgetting first cleared the history and raised the merged commit, which released ingests that were waiting for a newer show. A test that passed or failed with the placement revealed it. The history now only marks what must be reported.
- Ingests and edges first waited for every record that they had seen. In 3 of 3,000 simulated runs, the record of a lost merger had reached no merger, and no edge served for 10 minutes. They now wait only for an operator's records.
- In another run, a publisher stayed attached to a forgotten entry. It is now redirected.
- Ids that count from 1 cannot be kept: a new store and an erased one look alike.

## Checks

The simulator's profile `restores` rolls the store back or erases it, among all other faults. After those fixes, 2 of seeds 1,001 to 4,000 failed, both at a viewer's splice after a cut; they were not traced. Its workloads have no shows or stops; `restore_test.cpp` and `show_restore_test.cpp` cover those.

## Limits that stay

| Limit | Why no merge removes it |
| --- | --- |
| A backup from before the upgrade brings back the stops that were lifted before the upgrade | Those formats have neither tombstones nor times. A stop that only the backup has was either lifted, or made after a rollback to the old release. Dropping those below the upgrade's directory version was considered, but a rollback repeats versions, so it could lift a valid stop. The safe error is to keep it |
| A stolen merger key can supply copies to coordinators without `admin.key`, with a new one, or with empty disks | They have nothing to check a signature against, or do not know which key was in use. Refusing what they cannot verify would lose all shows in a rebuild with new keys, which is the answer to a break-in |
| Ingests and edges wait for `lost_timeout_s` if no reachable merger has the latest change | The change exists only on unreachable disks. Serving at once would accept a revoked token, and waiting forever would make one lost merger an outage |
