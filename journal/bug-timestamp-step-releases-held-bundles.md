# A forward timestamp step released the held bundles

- **Found by:** An independent tester, a model, that followed the other testers' leads.
- **Symptom:** After a step of 9 s, a viewer that resumed on another edge got 255 frames up to 9 s early.
- **Cause:** The step lowered the clock's only offset, which also applied to earlier timestamps.
- **Fix:** [One offset per range](bug-playout-delay-bypass.md).
- **Cost:** None.
- **Test:** `PlayoutDelayTest.TimestampStepMovesNoEarlierBundle`.
