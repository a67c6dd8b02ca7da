# A pause in video with B-frames lost the rest of its group of pictures

- **Found by:** a tester, a model, that sent a recording with a variable frame rate to an ingest without conversion capacity.
- **How it showed:** two frames after the pause, the picture froze until the next keyframe. It was a regression.
- **Cause:** the last frames that are decoded before such a pause are presented after it. The flush after 850 ms without video gave their times to units, so the B-frame between them
  seemed to go back, and was dropped with the frames that may refer to it.
- **Fix:** that flush ranks only the presentation times that the audio has reached.
- **Cost:** if the video never returns, a frame waits until its time.
- **Test:** `UnitBuilderTest.FramesThatArePresentedAfterAPauseKeepTheirRank`, which was seen to fail without the fix.
