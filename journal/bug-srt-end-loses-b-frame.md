# A clean SRT close lost one of the last B-frames

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** picture 145 of 149 was replaced by a marked repetition.
- **Cause:** the gateway published a unit while it held the frame with that unit's picture until the close, and the video stage stopped waiting.
- **Fix:** a unit is published together with the frame that has its picture, unless that takes over 300 ms of video. A flush by timeout was rejected, because a network stall would then rank frames wrongly.
- **Cost:** with three B-frames, a picture leaves the video stage up to one frame later.
- **Test:** `UnitBuilderTest.UnitWaitsForThePictureOfItsTimestamp`.
