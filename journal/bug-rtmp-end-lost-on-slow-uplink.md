# An RTMP acknowledgement reset a finished encoder's connection

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** ffmpeg had exited with data in its socket. Its kernel answered the ingest's acknowledgement with a reset, which lost the last pictures and the unpublish.
- **Cause:** the ingest acknowledged every megabyte, although ffmpeg sets no window.
- **Fix:** the ingest acknowledges the window that the encoder sets. Without one, it acknowledges every gigabyte, and announces a bandwidth limit of twice that. Encoders that obey the limit need some acknowledgement, so the race remains, a thousand times rarer.
- **Test:** `RtmpSessionTest.EncoderWithoutAWindowIsNotAcknowledged`.
