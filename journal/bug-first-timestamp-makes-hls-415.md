# One wrong first timestamp made HLS fail for a whole show

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** a first frame at 0, followed by a clock above 2^31 ms, put the show at -15 days, and HLS answered 415.
- **Cause:** the second timestamp was unwrapped as a step back, and the timeline started there.
- **Fix:** a timeline that would start below zero starts at 8 s, which leaves room for an earlier second source.
- **Test:** `TimelineTest.WrongFirstTimestampDoesNotMakeTheTimelineNegative`.
