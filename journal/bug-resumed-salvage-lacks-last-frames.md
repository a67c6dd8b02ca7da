# A viewer that resumed inside its live salvage lacked the last frames

- **Found by:** a developer, a model, as the rest of [an earlier fix](bug-salvage-cursor-loses-units.md).
- **How it showed:** the quorum returned with a shorter log, and the viewer skipped the frames whose audio only the longer log had. If the show had ended instead, it got none of the rest.
- **Cause:** those frames pair differently in the shorter log, and their indexes may have only one content. The leader of an ended show served no live salvage at all.
- **Fix:** up to there, a salvage pairs as the output does, so a cursor into it names a bundle of the output. The merger says up to which cursor that causes no repeat, and the edge continues
  with the salvage of that origin, after `BundlesSkipped`. Any leader whose input has ended serves live salvages. A merger also reads a salvage again once its log has changed.
- **Cost:** one more round trip to the merger for such a viewer.
- **What remains:**
  - A plain viewer needs a new incarnation id for each jump of the index, and [two are reserved](bug-plain-viewer-skips-last-frames.md).
  - If the video lags and the cursor is already beyond the common bundles, the rest is audio. Only the missing frames tell how much of it the viewer has, and no running merger holds them. It is skipped rather than repeated.
- **Why no edge or merger can fix that audio:** let the shorter log have a frame at 0 ms and a packet every 20 ms, and the longer one a further frame. If that frame is at 33 ms, the first two bundles end with the
  packet at 40 ms; if it is at 60 ms, with that at 60 ms. The cursor and every running node's state are the same in both runs, so any answer skips a packet in one or repeats one in the other.
  A fix needs the viewer's last timestamp in its request, which a cursor lacks. That change of the client protocol was not tried.
- **Test:** `SalvageResumeTest` and `UnitLossTest.ViewerResumesInsideTheLiveSalvageOfAnEndedShowAfterItsQuorumHasReturned`. The second, and the first with a lag of 60 ms, were seen to fail without the fix.
  The new read of a changed log has no test of its own. `KnownLossTest.ViewerThatResumesBeyondTheFramesOfAShorterLogGetsTheLastAudio` is the expected failure.
