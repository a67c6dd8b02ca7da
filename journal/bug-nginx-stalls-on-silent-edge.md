# One silent edge stalled every viewer behind nginx

- **Found by:** an independent tester, a model, who tested RTMP, SRT and HLS.
- **How it showed:** with one of two edges paused, all viewers waited 15 s for their next playlist, twice in 45 s.
- **Cause:** an edge may hold a request for 12 s, so nginx could not tell a silent edge from a stalled channel any sooner. A shorter timeout alone would mark healthy edges as failed.
- **Fix:** nginx sends `Prefer: wait=1`, after which an edge answers 504, and takes 1.6 s of silence as a failure. After a 504 it repeats the request with the long timeout. A failed edge is left out for 30 s, unless all have failed.
- **Cost:** one request every 30 s probes the silent edge, and waits up to 1.6 s. A request that is already in its long wait when the edge falls silent still takes 15 s.
- **Test:** `hls.playback.silent_edge` and `HlsServerTest.RequestWaitsNoLongerThanItPrefers`. `hls.playback.cdn` covers the stalled channel.
