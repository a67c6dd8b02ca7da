# An RTMP show without video had no output delay

- **Found by:** An independent tester, a model, whose part was leases, stages and privacy.
- **Symptom:** A dubbed language ran 0.28 s behind the source instead of 12.5 s, and stopped for 3.9 s at every sentence.
- **Cause:** The gateway always declares video, so [audio never set the clock](bug-playout-delay-without-video.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `PlayoutDelayTest.BroadcastWithoutVideoHasTheDelay`.
