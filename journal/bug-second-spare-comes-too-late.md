# A log without a quorum was lost with two further failures

- **Found by:** The fault audit (`--majority --seed 12004`) and the simulator.
- **Symptom:** Both holders of such a log failed 0.5 s apart. The spares that were assigned afterwards had nothing to copy.
- **Cause:** The coordinator kept only two holders, and counted a lagging voter as one.
- **Fix:** It keeps three running holders, as for any other log. A spare still needs about 2 s from the loss of the quorum, because it first waits 1 s
  for the other members. No placement can protect entries that are on one disk during that time.
- **Cost:** One more copy of each such log until it expires.
- **Test:** `LastCopyTest.SpareServesAfterTheLastReplicaAndAnotherSpareFailTogether`.
