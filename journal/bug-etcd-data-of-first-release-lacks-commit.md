# After a crash, the etcd data of 0.1.0 may lack its last commit

- **Found by:** a developer, a model; see [the restart of etcd](etcd-restart.md).
- **Symptom:** By reading: all coordinators of 0.1.0 lose power, and are next started with a later release.
- **Cause:** That release made no second write, and `--force-new-cluster` drops the entries past the stored commit index.
- **Why it stays:** The one known fix is to append a record to etcd's log, in an undocumented format, as 0.1.0 did. It was not built again. Starting 0.1.0 once more, and
  stopping it normally, should avoid the loss; that was not run.
- **Test:** None.
