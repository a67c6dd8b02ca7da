# A cursor into a live salvage lost its rest when the quorum returned

- **Found by:** An independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** A viewer that resumed inside its live salvage got no further bundle, and missed up to 1.9 s.
- **Cause:** The salvage's indexes encode its unit count, and a new leader had truncated the uncommitted end. A shorter log served nothing.
- **Fix:** A shorter log serves every bundle that does not depend on the missing units.
- **Cost:** The last frames of the shorter log, and their audio, are still skipped, the more the further the audio lags: their bundles would have a second content.
- **Test:** `Salvage.FewerUnitsYieldTheSameBundlesUpToTheLastFrames` covers the new function. [A second fix](bug-resumed-salvage-lacks-last-frames.md) covers those last frames.
