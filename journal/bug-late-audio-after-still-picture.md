# Audio that started during a still picture was out of sync

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** audio that began 10 s after the last picture was moved back by 10 s for the rest of the show, and most of it was rejected.
- **Cause:** the gateway compared a source's first timestamp with the other source's last one, without the time that had passed, and took the clocks for unrelated.
- **Fix:** after a pause of the other source, the reference is that source's running clock. If its next frames arrive together with the first ones, the connection has stalled, and they are the reference. A first frame that matches neither waits 400 ms for them.
- **Test:** `Timeline.ASourceThatStartsDuringAPauseOfTheOtherIsInSync`.
