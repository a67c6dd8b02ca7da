# A follower released the history that it had skipped without the playout delay

- **Found by:** a developer, a model, whose fix at the edge left a tester's case failing in three of five runs.
- **How it showed:** a follower returned from a partition after its log had ended, and then served viewers. Frames were output 1.2 s after their capture instead of 10 s.
- **Cause:** it skipped to the head of the log, which held no unit, and fetched the rest as history. Its clock therefore took every unit to be older than the partition.
- **Fix:** a skip counts as the arrival of unknown entries, as a recovery does.
- **Cost:** such a replica holds the end of the log for up to the whole delay again.
- **Test:** `MergerOutageTest.FollowerThatSkipsToTheEndOfAShowKeepsItsPlayoutDelay`, seen to fail without the fix.
