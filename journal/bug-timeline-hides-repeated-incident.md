# The timeline showed a recovery as the newest row during a fallback

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** When the video processors failed twice within 30 s, the newest row said "recovered" while every channel was in fallback.
- **Cause:** Events of one kind shared a row for 30 s, whatever had happened to their channels in between.
- **Fix:** An event never joins a row below an earlier event of its channel.
- **Cost:** Channels that flap take more rows.
- **Test:** `tests/operations/event_groups_test.mjs`, with 500 channels and a full log.
  `operations.dashboard_timeline` shows the same in Chromium.
