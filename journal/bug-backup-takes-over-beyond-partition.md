# A backup beyond a partition moved time backwards and escaped the playout delay

- **Found by:** an independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** a partition cut two mergers and a waiting backup off. The backup took the old log over while the primary continued in the successor. Viewers went back by 7 s, and a delay of 10 s shrank to 1.5 s.
- **Cause:** a recent report of the leader ruled out only an earlier takeover, not a later one. The edge had a cause and a fix of its own.
  The test showed a third cause: a replica that caught up assumed that no pause had followed the last arrival that it had seen.
- **Fix:** the directory lists the ingests at which backups wait. If one of them is unreachable when the successor starts, the session starts at the timeline's floor.
  Unobserved arrivals are inferred from the later units alone.
- **Rejected:** refusing a takeover without a coordinator would delay the backup at every zone failure. Starting at the floor whenever any ingest is unreachable would shift the timestamps of channels without a backup.
- **Cost:** a directory write when a backup starts or stops waiting. If its ingest fails together with two mergers, timestamps jump by two months. Viewers of both incarnations see that time from both encoders.
- **What remains:** an encoder that first connects during the partition is unknown to the directory.
- **Test:** `TimelineHandoverTest.SessionStartsAtTheFloorIfABackupIsCutOffWithTheMajority` and `UnitsOfABackupThatIsCutOffKeepThePlayoutDelay`, both seen to fail without the fix.
