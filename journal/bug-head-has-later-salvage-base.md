# A replica with only the head of a log started its salvage later

- **Found by:** a model, by reading the code; reproduced in the simulator.
- **How it showed:** two replicas with the same last entry started the salvage 433 entries apart, at the same bundle index. That lasted until the next checkpoint or the history arrived.
- **Cause:** the head started at the last checkpoint that the leader knew to be committed, and the salvage at the last one that the entries prove committed.
- **Tried first:** only a further checkpoint, which records the commit index. The head could arrive before it, so it was withdrawn.
- **Fix:** a head never starts after the salvage. A leader that has a learner also logs that further checkpoint, now only to keep the head as short as before.
- **Cost:** up to one more checkpoint per second during a repair. A returning follower that skips copies up to one more second, or group of pictures, before it votes. Repair times under load were not measured again.
- **Limits:** a leader of an earlier release still sends the shorter head. A partial head is a partial copy, whose salvage can start elsewhere like that of any shorter log.
- **Test:** `UnitLossTest.ReplicaWithoutHistoryStartsTheSalvageWhereTheOthersDo`, which showed the bug as an expected failure.
