# Over HLS, the player repeated the last second after a dropout

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** After the publisher had been silent for over 5 s, the page said "The connection was lost", and then played the last second again as "Live".
- **Cause:** A blocking playlist reload timed out, which hls.js treats as fatal. The player then restarted, and hls.js starts 1 s behind the end of a playlist,
  even one that has not advanced.
- **Fix:** After a playlist timeout, hls.js resumes with its buffer if the edge still answers. Any other restart in the same incarnation, as after an edge
  failure or a pause, starts no earlier than the position at which playback stopped.
- **Cost:** One more request to the edge for each timeout. Browsers that play HLS natively still choose their own start position.
- **Test:** `hls_continuity_test.mjs` and the first of `hls_source_test.mjs` in `tests/player`, which were seen to fail without the fix.
