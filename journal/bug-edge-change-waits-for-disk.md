# With a playout delay, viewers that changed their edge waited for the leader's disk

- **Found by:** The simulator (`playout_delays` seeds 960088, 962079, 965090, 967006 and 967055), run by a developer, a model.
- **Symptom:** Gaps of up to 8.6 s when viewers moved to an edge without a feed while a replica was being copied.
- **Cause:** Their next bundle is one delay old, and a replica cached only its last checkpoints. The new edge's live feed and replay feed both read the whole delay from a disk that was busy with the repair, at about real time.
- **Fix:** A replica caches the entries of the playout delay, as it did for an output delay, including those that it fetches as history. It copies them, so that they retain no receive buffer.
- **Cost:** One copy of each entry, and up to 64 MiB per replica, only for channels with a playout delay.
- **What remains:** A leader that has just joined must first fetch those entries, and one that has restarted must read them. Making them part of a replica's head would delay every repair of such a channel, so it was not tried.
  In seed 970388, mergers were replaced every 3 to 4 s, and viewers got `cursor_expired` after a long stall. No remaining replica seems to have fetched those bundles in time.
- **Tests:** `PlayoutDelayTest.ViewerThatChangesItsEdgeDoesNotWaitForTheDisk` and `ReplicaLogTest.HistoryWithinThePlayoutDelayIsCachedUntilItIsReleased`, both seen to fail without the fix. The five seeds pass, but each change alters their runs.
