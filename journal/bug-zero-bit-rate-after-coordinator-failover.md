# A new coordinator showed 0 kbit/s for live channels

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** After the active coordinator hung, the dashboard showed 0 kbit/s as a current value.
- **Cause:** The first report of a new leader keeps the previous bit rate. A new coordinator took every first report for one of a new leader, and kept its
  initial 0.
- **Fix:** It keeps the previous bit rate only if it has had a report.
- **Cost:** None.
- **Test:** `ChannelHealthTest.NewCoordinatorTakesTheBitRateFromTheFirstReport`.
  Attempts at a browser test passed on 0.3.0 too, and were dropped.
