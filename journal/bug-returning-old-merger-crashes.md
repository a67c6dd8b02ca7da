# A merger of 0.3.0 that returned from a drain during an upgrade aborted

- **Found by:** An independent tester, a model, who reviewed the fixes for [rare keyframes](bug-long-gop-fills-mergers.md) and [paused video](bug-deltas-after-video-pause.md).
- **Symptom:** The last old merger drained, started again without its upgrade, and aborted on a log that it had been given.
- **Cause:** A drained merger leaves the directory, so the leaders began to log records of peer protocol 4. Nothing kept it from registering again.
- **Fix:** While there are channels and every listed merger has protocol 4, the coordinator refuses an earlier merger and tells it to upgrade.
- **Cost:** That merger stays out until it is upgraded.
- **Test:** `NodeRegistryTest.EarlierMergerIsRefusedOnceLogsMayHaveRecordsThatItCannotApply`, seen to fail without the fix.
