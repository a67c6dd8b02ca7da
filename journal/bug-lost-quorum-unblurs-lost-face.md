# A lost quorum ended the blur on a face that the detector had just lost

- **Found by:** A developer, a model, who read the code after [the same bug at a takeover](bug-takeover-unblurs-lost-face.md).
- **How it showed:** The first lease of the new incarnation did not get the pictures in which the face was last seen, if a keyframe lay in between.
- **Cause:** Publishers, ingests and the new leader kept only the frames since the last keyframe, and the leader logged none before a first frame that was a keyframe.
- **Fix:** For real video, all three keep the frames since the last keyframe that is 750 ms old. The leader waits for them as it does for the last group of pictures.
- **Cost:** Up to one more group of pictures in each of them, and in the first replay. The history is still missing if the ingest has failed too and the publisher does not send it again, or if both groups together exceed the limits of one.
- **Test:** `VideoHistoryTest`, which was seen to fail, and `ReferenceFrames.KeepsTheHistoryUnlessThatExceedsTheLimits`. No test follows a face through a lost quorum on real processes.
