# A rolled-back voter kept an interrupted log from ending

**Found by** `scenario.merger_replacement`, in 2 of 6 runs. After the absent mergers had been declared lost, the pinned viewers of 4 to 7 of 66 interrupted channels never got their last units.

**Cause.** The coordinator ends such a log once a holder of its most current copy reports that it has no quorum. Only the rolled-back voter knows that, so it first had to fetch the whole log.
For some channels its report stayed at the old index. Why its fetch made no progress was not traced.

**Fix.** If all holders of an interrupted log report, and one has reported no quorum without progress for 3 s, the most current copy ends the log. In a run with logging, that ended 19 such logs.

**Test.** Only that scenario; there is no directed test.
