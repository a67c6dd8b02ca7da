# The id of a channel on late mergers was used again

- **Found by:** a developer, a model; it was left open by [an earlier fix](bug-coordinator-backup-reuses-ids.md).
- **Symptom:** After a restore from a backup and a restart of all nodes, a new channel got the id of one that had begun in the last second, and whose mergers were still
  down.
- **Cause:** Nothing that is reachable then records that id, or even shows that the store is a backup.
- **Fix:** A coordinator skips a million ids if the first merger that contacts it has restarted, and again after a restore without a running merger. Skipping only while
  mergers are absent would have left a gap at a coordinator failover. A late merger still discards a log of another name, for the case that no merger has stored the skip.
- **Cost:** Ids jump after a restart of all nodes, and at times after a failover during the restart of a merger.
- **Test:** `ReusedIdTest.NewChannelSkipsTheIdsOfMergersThatReturnLate`. It failed without the fix.
