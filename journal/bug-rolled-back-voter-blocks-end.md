# A rolled-back voter kept an interrupted log from ending

**Found by** `scenario.merger_replacement`, in 2 of 6 runs. After the absent mergers had been declared lost, the pinned viewers of 4 to 7 of 66 interrupted channels never got their last units.

**Cause.** The coordinator ends such a log once a holder of its most current copy reports that it has no quorum. Only the rolled-back voter knows that, so it must first fetch the log.
If it asked a spare, it got the entries from the start of the salvage, which lay beyond its own last entry. The spare allowed that skip only up to the head that its commit index gave,
and a replica that has fetched its log without a leader has been told no commit index. The voter refused the entries and asked again at once, 12,000 times in a run with logging.

**Fix.** The skip is also allowed up to the start of the salvage, which the checkpoints prove committed. It replaces a first attempt, in which the coordinator ended the log after 3 s without progress.

**Test.** `ReplicaLogTest.OutdatedLogAcceptsTheSalvageOfAReplicaWithoutACommitIndex`, which was seen to fail without the fix.
