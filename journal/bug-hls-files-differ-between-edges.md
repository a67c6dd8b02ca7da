# Edges served different bytes after the video had stopped

- **Found by:** an independent tester, a model, who tested RTMP, SRT and HLS.
- **How it showed:** 35 s after an audio-only encoder took over, one edge still repeated the last picture, and a restarted one served black frames under the same URLs.
- **Cause:** the picture was held without limit, although it leaves the log. An edge whose first bundle had no video assumed that there had never been any.
- **Fix:** every edge changes to black after 15 s of audio without a frame, and publishes nothing until it has seen either that or a keyframe. The time counts only bundles, because delta frames may follow a pause of both sources. A segment also waits until the end of the previous sample is known, which sets its first decode time. Keeping the picture for good would need it in every checkpoint.
- **Cost:** a native publisher's still picture ends after 15 s if its audio goes on. An edge reads 15 s more of a channel without video before it answers.
- **Test:** `HlsStreamTest.EdgesAgreeWhileVideoIsAbsentAndAfterItReturns`.
