# A spare's complete copy was not served

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** When the last replica of a log without a majority failed, readers got only heartbeats until the entry expired.
- **Cause:** The coordinator kept the failed last copy until all holders had reported, which took until it was declared lost.
- **Fix:** A running copy that has the recorded final entry takes over at once.
- **Cost:** None.
- **Test:** `LastCopyTest.SpareServesAfterTheLastReplicaAndAnotherSpareFailTogether`.
