# Mergers that had failed made their outdated directory final

- **Found by:** a tester, a model. Two of three mergers failed and were replaced. After a power loss that erased the coordinators' disks, those two started first.
- **Symptom:** a revocation was undone, and the current mergers deleted a later show's log from intact disks. A backup from an outage of most mergers did the same, because its version overtook theirs.
- **Cause:** version numbers were taken to order all directories. An outdated store reuses them, and the failed mergers were a majority of their own view. The same assumption caused
  [two](bug-stale-view-erases-later-logs.md) [other](bug-drained-mergers-verify-backup.md) bugs.
- **Fix:** the directory holds a version vector. A coordinator that cannot rule out a backup starts a branch, and records the last version and incarnation id of the previous one. A merger reports its branch. If the store
  does not include its view, the coordinator adds the channels that the store has never known, the later placements and the blocks, and admits the merger only when they are committed. A merger takes no diverged view from a peer.
  A restore keeps the channels that the outdated store has started, whose logs it used to delete.
- **Rejected:** letting the diverged view replace a verified store would undo everything since, even for one merger that returns after a week. Waiting for all mergers helps only until the first channel starts.
- **Cost:** about 70 bytes in the directory for each restart of all coordinators or mergers, and for each restore. They are never removed. Nodes that register after such a commit get a snapshot instead of a delta.
  A merger whose view cannot be merged is refused.
- **Limits:** a merge removes nothing, so the view's allows, ends, priorities and changed settings of channels that the store has are lost, and a block that the store has lifted can return.
  A restore still drops a channel that would hide the operator's later settings for its name. The stored view lags by about a second.
- **Test:** `DivergedViewTest`, `PartitionedMergersRestoreTest`, `RestoreTest.BackupFromAnOutageOfTheMergersDoesNotOvertakeThem` and `RestoreTest.ChannelThatAnOutdatedStoreHasStartedSurvivesTheRestore`, seen to fail without the fix.
