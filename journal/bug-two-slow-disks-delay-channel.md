# Two slow disks delayed a channel by 2.4 s

- **Found by:** the simulator, in `double_failures` seed 1006.
- **Symptom:** The leader and a follower needed up to 0.5 s for a sync. The ingest reported its backlog after 1 s, but the first replica moved only after 2.5 s.
- **Cause:** The coordinator counted such a merger as fit until its overload had lasted.
- **Fix:** A reported stall with two disks above 0.2 s gets a successor, if two other disks are fast. Placement takes slow disks last.
- **Cost:** A discontinuity in place of the delay.
- **Test:** `SlowDisksTest.StalledBroadcastLeavesTwoSlowDisks`. It failed without the fix. The seed passes too. The same two faults in a scripted run did not reach 2 s in
  over 100 timings.
