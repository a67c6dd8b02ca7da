# With a long playout delay, the edge cached no released bundle

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** At 20 Mbit/s and 30 s, a viewer that paused for 0.5 s got `too_slow`, and new viewers missed their keyframe.
- **Cause:** The cache's limits counted the bundles that waited for their release.
- **Fix:** They count only released bundles. The limit on their number is 32,768, which covers a keyframe interval of 60 s with audio packets of 4 ms.
- **Cost:** A delayed channel can take up to 64 MiB more on an edge.
- **Test:** `ViewerSessionTest.HeldBundlesDoNotCountTowardsTheCacheLimit`.
