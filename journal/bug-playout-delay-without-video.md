# A broadcast without video had no playout delay

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** Viewers got the audio after 0.25 s instead of 7 s.
- **Cause:** If video was declared, only frames set the clock, and a clock without a sample released everything.
- **Fix:** Both sources set it, and a bundle takes the later arrival. Without a sample, it assumes the latest possible arrival.
- **Cost:** None.
- **Test:** `PlayoutDelayTest.BroadcastWithoutVideoHasTheDelay`.
