# A backup whose clock was ahead froze the output

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** a backup 8 s ahead inserted 8.6 s of frozen picture and silence into HLS.
- **Cause:** a new session kept the old timestamp offset for any step of up to 10 s, however little time had passed.
- **Fix:** it keeps the offset only if the step exceeds the time without units by at most 500 ms.
- **Test:** `UnitRules.OffsetRemovesAStepThatExceedsTheTimeWithoutUnits`.
