# An edge's pause came back as a second gap one playout delay later

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** 10 s after an edge's pause of 3 s, its viewers froze for another 3 s.
- **Cause:** A hold time counts from when the edge reads it, so the time in socket buffers added to the delay.
- **Fix:** After a gap between two release times, the edge subscribes to those bundles again, and keeps the earlier time of each. Relays forward the new times.
  A lowest offset at the edge was rejected, because it releases bundles early after a publisher's pause.
- **Cost:** On a delayed channel, each gap of over 500 ms, a publisher's too, makes an edge fetch about 500 ms of bundles twice, and those of its own pause.
- **Test:** `PlayoutDelayTest.PauseOfAnEdgeDoesNotRepeatAfterTheDelay`.
- **Second cause:** On real processes the gap remained after 1 of 77 pauses. A trace showed that the edge replaced the repeated subscription before its answer, and the next one
  asked only for new bundles. The request now lasts until the duplicates arrive. `FeedTest` was seen to fail without that.
