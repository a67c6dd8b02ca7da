# A new lease ended the blur on a face that the detector had just lost

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** After a failover or `channel set`, up to 12 frames within the hold time of 600 ms were shown unblurred.
- **Cause:** A replay started at the last keyframe, which may be later than the last sighting. `detect_faces` ignored replayed pictures altogether, and
  `face_blur` dated a sighting up to 120 ms too early, because it samples them.
- **Fix:** For real video, a replay starts at the last keyframe that is 750 ms old, and mergers keep those frames. No bundle depends on them, and a checkpoint
  names them in an added field, so leaders of 0.3.0 build the same output. Both stages share `PictureHistory`, whose samples count until the next one.
- **Cost:** A takeover within 750 ms after a keyframe decodes the previous group of pictures too, so the longest replay grows by 750 ms of video. A lane of
  `detect_faces` analyses about five more pictures before its first result.
- **Test:** `MergeState.ReplayOfRealVideoCoversTheHoldTimeOfALostFace`, `MergeProperty.FramesThatAreKeptAsHistoryChangeNoBundle` and
  `FaceBlur.DetectorHoldsALostFaceForItsWholeTimeAcrossAFailover`.
