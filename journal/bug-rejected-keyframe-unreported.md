# Video that the cluster rejected stayed off until the encoder's next keyframe

- **Found by:** an independent tester, a model, at the takeover by a backup whose video lagged.
- **How it showed:** one late keyframe cost its whole group of pictures, and neither the encoder nor the operator was told.
- **Cause:** the gateway only counted rejections.
- **Fix:** when a frame is rejected as late, the gateway has a converter make a keyframe, and reports the loss.
- **Test:** `MediaGatewayTest.RejectedKeyframeIsReplacedAndReported`.
