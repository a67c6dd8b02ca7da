# A short partition of all mergers cost a discontinuity

- **Found by:** An independent tester, a model, who reviewed the successor for partitioned logs.
- **Symptom:** Three mergers were cut off from each other for 4 s. The broadcast then moved to a new incarnation and dropped its unacknowledged frames.
- **Cause:** The coordinator agreed to a successor that could start only after the partition, when the old log had its quorum again.
- **Fix:** It refuses while no two running mergers reach each other.
- **Cost:** None: no log could commit meanwhile.
- **Test:** `LastingPartitionTest.NoSuccessorStartsWhileNoTwoMergersReachEachOther`, of which two of three seeds failed without the fix.
