# A second `destroy()` stopped another player

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** The picture of a new player on the same element stopped, and its state stayed `live`.
- **Cause:** Each call reset the element.
- **Fix:** Only a player that has a source resets the element.
- **Cost:** None.
- **Test:** `tests/player/tracksplit_player_test.mjs`.
  `player.BROWSER.second_destroy` repeats the steps in Chromium and Firefox.
