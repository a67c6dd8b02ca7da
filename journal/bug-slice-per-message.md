# Slices in separate RTMP messages gave damaged pictures

- **Found by:** the survey of inputs that users of other servers have reported.
- **How it showed:** each of a picture's four slices became a frame of its own.
- **Cause:** the gateway took every video message for one picture, and dropped messages without a slice, such as captions.
- **Fix:** `SliceAssembler` joins messages that share a timestamp and continue a picture. SEI messages join the next picture.
- **Cost:** the first picture of a connection waits for the second, or 200 ms. Once an encoder has split a picture, all do.
- **Test:** `ConversionTest.SlicesInSeparateMessagesFormOnePicture`.
