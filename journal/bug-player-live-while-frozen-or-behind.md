# The player said "Live" while it was frozen or seconds behind

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** After an encoder had been suspended for 6 s, the player stayed 4.5 s behind for 32 s. Any stop showed "Live" over a frozen picture for 1.5
  s.
- **Cause:** The buffer ignored one outage only within three intervals of 1 s, so the rest of a slowly arriving backlog counted as jitter. And the player holds
  the picture with a playback rate of 0, for which the element fires no `waiting` event.
- **Fix:** An outage lasts as long as its backlog keeps shrinking. A hold of 250 ms is the state `buffering`.
- **Cost:** None.
- **Incomplete at first:** On a busy machine the backlog first stays or grows, and the browser test then found the player 3 to 5 s behind. A backlog of over 2 s now belongs to the outage
  even while it does not shrink. The new case in `delay_controller_test.mjs` was seen to fail without that.
- **Test:** `delay_controller_test.mjs` and `playback_steering_test.mjs` in `tests/player`.
  `player.BROWSER.suspended_encoder` repeats the steps in Chromium and Firefox.
