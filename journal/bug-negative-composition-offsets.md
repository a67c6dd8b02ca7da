# Negative composition offsets cost a quarter of the pictures

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** an RTMP stream whose B-frames had negative offsets gave 230 of 300 pictures.
- **Cause:** the ranking of presentation times assumed that no later frame is presented before the current one is decoded.
- **Fix:** if keyframes have no positive offset, or any offset is negative, a time is ranked when it leaves no gap, or after four more frames. Tracking only the lowest offset would have lost a picture at each new minimum.
- **Test:** `UnitBuilderTest.NegativeCompositionOffsetsNameEachPictureOnce`.
