# One damaged block on a running leader made retained output unreadable

- **Found by:** an independent tester, a model, whose part was replication and storage.
- **How it showed:** after 4 KiB of the leader's log were overwritten, every read from bundle 0 ended at bundle 48 with `cursor_expired`. Two intact copies were never used.
- **Cause:** the log only counted the damage, and an empty read meant "expired". Only a restart repaired the replica.
- **Fix:** the store reports the unreadable range, whether a viewer, a peer or the reclamation met it. `DamageRepair` fetches it from the other holders by term and index, with the
  existing history messages, and the log writes it again. Reads wait meanwhile. They fail only when every holder is lost or lacks the entry. The leadership does not move.
- **Cost:** a read of damaged entries waits for as long as their only intact copy is down.
- **Tests:** `DiskDamageTest` in the simulator, and `WriteAheadLogTest.ReportsACorruptRecordAndReadsItAfterARewrite`.
