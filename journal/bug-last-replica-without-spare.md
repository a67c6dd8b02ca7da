# The last replica of a live log served nothing unless a successor started

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** With two of three mergers down, pinned cursors got neither committed bundles nor salvage.
- **Cause:** A live log never got a last copy, because ingests and edges would have followed it instead of a returning leader.
- **Fix:** The last copy of a log that is not interrupted is provisional: `LeaderTracker` uses it only while the announced leader is unreachable or
  refuses. A quorum can therefore return without a coordinator, and a majority that the coordinator cannot reach stays on air. The same serves a log
  with one restarted and one absent merger. Its undecided units are then readable only as salvage until the absent merger returns or is declared lost:
  that merger may have committed results for them, so deciding them again could give one bundle two contents.
- **Cost:** It needs 0.4.0 on all mergers, ingests and edges. A leaderless replica sends four reports a second.
- **Test:** `LiveLastCopyTest` and `LastCopyTest.MajorityThatOnlyTheCoordinatorAndOneReplicaCannotReachStaysOnAir`.
