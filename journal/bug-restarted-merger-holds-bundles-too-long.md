# A restarted merger or a spare held the last bundles of a log too long

- **Found by:** The simulator (`playout_delays` seeds 963198 and 968055), run by a developer, a model.
- **Symptom:** Viewers stalled for 3.6 s before the end of a lost incarnation. With a retention of 2 s, its last bundles expired before they were due.
- **Cause:** A merger that had not observed the last units assumed that they had arrived at its start, or when it copied them, although another replica knew better.
- **Fix:** A replica that answers a recovery or a vote first sends an `ArrivalReport`: its last entry, the age of its last unit, and the bounds that it has received itself. A bound applies only to a log that holds its entry,
  and only to the bundles whose units all precede that entry.
- **Cost:** One small message per answer, only for channels with a playout delay.
- **What remains:** If every merger that holds the units has restarted, none knows how long ago they arrived. A wall clock could tell, but a step of it would release units early.
- **Tests:** `PlayoutDelayTest.RestartedMergersLearnTheArrivalsFromASurvivor`, `SpareLearnsTheArrivalsFromTheLastCopy` and `RestartedLeaderWithALongerLogLearnsTheEarlierArrivals`, all seen to fail without the fix.
  Both seeds pass, but the new message changes their runs.
