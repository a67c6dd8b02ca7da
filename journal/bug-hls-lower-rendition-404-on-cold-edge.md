# A cold edge answered 404 for a lower rendition

- **Found by:** an independent tester, a model, who tested RTMP, SRT and HLS.
- **How it showed:** the first requests for `video-1` got 404, and a second later 200.
- **Cause:** a lower rendition existed only from its first frame on, and requests were answered before that.
- **Fix:** until then its name resolves to the lowest existing video, so the request waits until that has caught up.
- **Test:** `HlsStreamTest.FirstRequestForALowerVideoWaits`.
