# A paused player kept the picture of a stopped channel

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** After an operator had stopped the channel, the still picture stayed until the viewer pressed play.
- **Cause:** A paused player has no connection, so nothing told it of the stop.
- **Fix:** While it is paused, the player polls the `access` path. At a stop it discards the picture, and waits for the next show as any other player does.
- **Cost:** One small request every 3 s for each paused viewer.
- **Incomplete at first:** The edge checks the token first, so an expired or revoked one hid the stop. Another tester, also a model, found that. Now a refused token also ends the pause and discards the picture,
  even without a stop; such a viewer could not have resumed anyway. The test's two token cases were seen to fail without this.
- **Test:** "a paused player discards its picture" in `tests/player/tracksplit_player_test.mjs`.
  `player.BROWSER.paused_picture` repeats the steps in Chromium and Firefox.
