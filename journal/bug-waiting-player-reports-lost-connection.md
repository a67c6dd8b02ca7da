# A waiting player reported a lost connection while its edge answered

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** With one other edge dead, the page said "The connection was lost" every 6 s while it waited for a show.
- **Cause:** A waiting player has no connection between its requests, so any failed request left it with none.
- **Fix:** While it waits, the player reports `reconnecting` only once every known edge has failed.
- **Cost:** A waiting player notices a total outage 1 to 2 s later for each edge.
- **Test:** "waits for a show while one edge is dead" in `tests/player/stream_client_test.mjs`.
  `player.BROWSER.dead_edge` repeats the steps in Chromium and Firefox.
