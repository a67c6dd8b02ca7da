# Timestamps went back after a takeover beyond a partition

- **Found by:** a tester, a model, with a backup whose ingest was cut off 0.7 s after two mergers. A developer, also a model, showed it with an encoder that first connects during the partition.
- **Symptom:** viewers that had read the old log went back by the partition's length at the successor.
- **Cause:** a takeover needs no coordinator, and a successor needs no old merger, so neither side can learn of the other. Both logs cover the same source time, and the edge started every successor at bundle 0.
- **Fix:** the edge compares the successor's first bundles with the viewer's last ones, track by track. If they repeat source time, the viewer starts at the first join point after its last timestamp.
- **Rejected:** a confirmation by each waiting backup's ingest misses an encoder that connects later. Starting every successor at the floor would make each lost quorum jump by two months.
- **Cost:** `WatchAccepted` of a successor waits for its first bundle. After an overlap, the gap lasts up to one keyframe interval, plus up to 2 s for a late caption. A successor that stays behind for 10 s gives `cursor_expired`.
- **Tests:** `TimelineHandoverTest.SuccessorFollowsAnEncoderThatConnectsBeyondThePartition` and four cases of `OverlappingSuccessorTest`, all seen to fail without the fix. The tester's script showed the bug without the fix and passed with it, in one run each.
  No test has captions in the overlap.

## What remains

- A cursor has no timestamp. An edge that cannot read the cursor's log therefore still starts at bundle 0: `OverlappingSuccessorTest.CursorOfAnUnreachableLogDoesNotGoBackInTime`, an expected failure.
- A live viewer gets only one side's frames, and no fix is possible. Until the partition ends, its edge receives the same messages whether the other side has failed or still commits. It must resume in the first case,
  so it plays its own side in both. The other side's frames could only follow with earlier timestamps. Pinned readers get both logs.
