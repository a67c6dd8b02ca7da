# Lost mergers counted toward the limit of revocations

- **Found by:** an independent tester, a model, as a lead from reading.
- **Symptom:** Each lost merger took one of the 50,000 entries for good.
- **Cause:** The limit counted every kind of block.
- **Fix:** It counts only stops and revocations. The ids must not expire, because a disk may return at any time.
- **Cost:** Each id stays in the directory with about 25 bytes.
- **Test:** `AccessControlTest.LostMergersDoNotCountTowardTheLimitOfRevocations`. It failed without the fix.
