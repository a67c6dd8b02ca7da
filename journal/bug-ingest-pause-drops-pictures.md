# A pause of the ingest replaced pictures that had arrived on time

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** three pauses of 2 s cost a stream without audio 160 of 840 pictures.
- **Cause:** the encoder's silence was measured in real time, so the pause looked like a still picture.
- **Fix:** it is measured in observed time, as are the waits for a takeover and for a reconnect. The timeline keeps the real time, which the encoder's clock follows.
- **Test:** `StreamNormalizerTest.PauseOfTheIngestIsNoPauseOfTheEncoder`.
