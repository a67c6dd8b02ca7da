# A replica with only the head of a log starts its salvage later (open)

- **Found by:** a model, by reading the code; reproduced in the simulator.
- **How it shows:** two replicas with the same last entry start the salvage 433 entries apart, at the same bundle index. That lasts until the next checkpoint or the history arrives.
- **Cause:** the head starts at the last checkpoint that the leader knows to be committed, and the salvage at the last one that the entries prove committed.
- **Tried:** a leader that makes a follower skip logs a checkpoint, which records the commit index. The head can arrive before that checkpoint, so two of the three failing cases still failed. It was withdrawn.
- **Not tried:** starting every head at the salvage's start. Each repair would copy up to one more group of pictures within its 3 s.
- **Test:** the expected failure `KnownLossTest.ReplicaWithoutHistoryStartsTheSalvageWhereTheOthersDo`.
