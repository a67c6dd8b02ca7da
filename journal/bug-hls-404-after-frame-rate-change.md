# A cold edge lacked listed segments after the frame rate fell

- **Found by:** an independent tester, a model, who followed up earlier leads.
- **How it showed:** 3 s after a change from 60 to 30 frames/s, an edge that began to package answered 404 for three of the eight segments that another edge listed.
- **Cause:** the number of bundles to read was estimated from the duration of one recent bundle, and never checked.
- **Fix:** when the video reaches the live bundle with too few segments, the edge starts again from twice as far back, up to the retention or 64 s. That also covers rare keyframes and a held picture.
- **Cost:** in those cases the first request waits for a second or third pass.
- **Test:** `HlsStreamTest.ColdEdgeHasTheListedSegmentsAfterTheFrameRateFalls` and `LongerBackfillStopsAtTheRetention`.
