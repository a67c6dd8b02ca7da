# After a crash, the etcd data of 0.1.0 could lack its last commit

- **Found by:** a developer, a model; see [the restart of etcd](etcd-restart.md).
- **Symptom:** By reading: all coordinators of 0.1.0 lose power, and are next started with a later release.
- **Cause:** That release made no second write, and `--force-new-cluster` drops the entries past the stored commit index.
- **Fix:** etcd has no interface for this, so the supervisor appends a record that commits the whole log, as 0.1.0 did. It does so only for data of that release, and only in the temporary
  copy that it reads. Such a disk's revision may count uncommitted entries, so these disks are compared by the term of their last entry first, as in a Raft election.
- **Cost:** The code that reads etcd's log format is back. The first start after the upgrade opens each disk twice.
- **Test:** `EtcdMemberTest.DataOfTheFirstReleaseKeepsAWritePastItsStoredCommitIndex`, which was seen to fail without the fix, and `StartRuleTest.OnlyTheMostCurrentDiskBootstraps`. The test
  builds such a disk with the real etcd; the program of 0.1.0 was not run.
