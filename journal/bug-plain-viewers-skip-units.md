# Viewers that did not ask for the salvage skipped acknowledged units

- **Found by:** An independent tester, a model, whose clients follow the protocol of 0.3.0.
- **Symptom:** At a lost quorum such a viewer went from the last committed bundle to the successor.
- **Cause:** A live salvage needs indexes of its own, and that protocol promises consecutive ones within an incarnation.

| Option | Outcome |
| --- | --- |
| Continue at the next index | Impossible: the unreachable majority may have given a processed bundle that index, and no survivor can know |
| Send `BundlesSkipped` to every viewer | Rejected: a client that checks its indexes fails, and the library of 0.3.0 reconnects forever |
| An incarnation of its own | Chosen: every client handles a discontinuity, and takes any cursor from it |

- **Fix:** Before it admits a successor, or when a majority is lost, the coordinator reserves an id in `ChannelEntry::salvage_incarnation`. The edge announces
  the live salvage under that id, and resolves cursors into it. The indexes still encode the origin, so each has one content.
- **Cost:** Such a viewer sees two discontinuities, and the units arrive under another id than their acknowledgement. A successor's id is one higher.
  A client that hedges must check that its new connection is level with its cursor when the salvage starts; one that does not can get a few units twice.
- **Test:** `LiveSalvageTest` without `accepts_salvage`, and the simulator's profile `plain_viewers`. The named test failed with the fix disabled.
