# A pause just after a keyframe was not filled if the H.264 has B-frames

- **Found by:** An independent tester, a model.
- **How it showed:** The video paused within two frames of a keyframe. No picture was repeated, and the 2 to 4 frames up to the next keyframe were lost.
- **Cause:** The converter replays only the current group of pictures. With fewer frames than its reorder depth, the decoder outputs nothing, so there was no picture to repeat.
- **Fix:** A second decoder gets those frames and is flushed. Flushing the first would discard its references.
- **Test:** `ConversionTest.PauseWithinTheReorderDepthOfAKeyframeIsFilled`.
