# A deposed leader's uncommitted end kept carried units out of the live salvage

- **Found by:** An independent tester, a model. Two followers were cut off from their leader, elected another, acknowledged units and were killed 0.25 s after the cut. Live viewers skipped 3 or 4 frames and 4 to 7 packets.
- **Cause:** The survivor still led the old term, and logged an end that never committed. The salvage applied that record, after which every carried unit counted as late.
- **Fix:** The salvage ignores an end that is not committed.
- **Test:** `known_issue.deposed_leader_loses_carried_units`, the tester's case, which now must pass. It failed 5 of 5 runs without the fix, and passed 3 of 3 with it.
