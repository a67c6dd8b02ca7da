# A leader change during a pause made a valid keyframe a timestamp jump

- **Found by** an independent tester, a model, whose part was replication and storage.
- **How it showed.** After a pause of 20 s and a drain of the leader, the next 60 frames were rejected.
- **Cause.** The tolerated step omitted the time without input before the election.
- **Fix.** The leader adds the logged pause. Nobody observes the time without a leader, so a new leader does not reject its first unit as a jump if the next one of that
  source continues from it.
- **Cost.** Such a first unit waits for the next one, for at most 1 s.
- **Test.** `PausedInputTest.NextLeaderCountsTheEarlierTimeWithoutInput`, `PauseWithoutALeaderIsNoJump` and `NextLeaderRejectsAnIsolatedJump`.
