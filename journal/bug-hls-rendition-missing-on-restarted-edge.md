# A restarted edge lacked a rendition that others listed

- **Found by:** an independent tester, a model, who tested RTMP, SRT and HLS.
- **How it showed:** after a change from 540 to 360 lines, one edge went on listing `video-2`, and a restarted one answered 404 for it.
- **Cause:** an edge had only the renditions that it had seen since it began to package.
- **Fix:** a lower video that an edge has not seen is served from the lowest one that it has, which holds the same frames. At its first own frame it starts as a copy of that rendition and its packager. The result equals packaging all three from the start, without that work.
- **Test:** `HlsStreamTest.ColdEdgeServesALowerVideoThatHasEndedOrResumed`.
