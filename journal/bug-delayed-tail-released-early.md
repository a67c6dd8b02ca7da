# Restarted mergers released a show's delayed end at once

- **Found by:** An independent tester, a model, that followed the other testers' leads. A review of the design found the same for the salvage of a last copy.
- **Symptom:** After a rolling restart, a viewer got the last frames up to 14 s early.
- **Cause:** The clock was only in memory, and held nothing without a new unit.
- **Fix:** A leader or last copy infers the arrivals that it has not observed. The last unit arrived no later than its start, or than its copy of that unit. Earlier arrivals follow
  from the number and duration of the units between checkpoints, because timestamps can step. A follower does not take a backlog for arrivals. A wall-clock time in
  the log was rejected, because a wrong clock would release bundles early.
- **Cost:** A restarted merger can hold a bundle for too long, by the time between the log's last unit and its start, and at most by one delay. That affects only edges that lack the bundle.
- **Test:** `PlayoutDelayTest.RestartedMergersHoldTheEndOfABroadcast`, `RestartedMergersKeepTheDelayAcrossATimestampStep` and `RestartedLastCopyHoldsItsBundlesAndItsSalvage`.
