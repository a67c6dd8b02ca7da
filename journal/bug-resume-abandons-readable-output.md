# A viewer that resumed during a lost quorum skipped its playout delay

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** It missed the 14 s at its cursor, which the last copy served 1 s later, and then froze for as long.
- **Cause:** A feed counted as abandoned after 500 ms without data, whatever its viewers had yet to read.
- **Fix:** A merger tells a subscriber when it has sent all its committed bundles (`OutputCaughtUp`), and viewers wait for that while a holder is reachable. They never leave
  before the successor has a bundle that is due. A shortcut for feeds at the live position was rejected, because an edge that was paused or cut off cannot tell that it is behind.
  Two changes keep the wait short. The coordinator names a last copy once the other holders have been silent for 750 ms, instead of 1.5 s. A leader of an interrupted
  log serves the committed bundles before its own first commit, which took 700 ms on a slow disk.
- **Cost:** One new peer message. The gap at a lost quorum can grow by the time to name the last copy, and to 5 s if a reachable holder never serves.
- **Test:** `PlayoutDelayTest.ViewerThatResumesDuringALostQuorumContinuesAtItsCursor` and `ViewerSessionTest.OldCursorWaitsForAMergerThatStillReadsTheReplacedIncarnation`.
