# Over HLS, the player repeated the last second after a dropout

- **Found by:** An independent tester, a model, that used the player and the dashboard in Chromium.
- **How it showed:** After the publisher had been silent for over 5 s, the page said "The connection was lost", and then played the last second again as "Live".
- **Cause:** A blocking playlist reload timed out, which hls.js treats as fatal. The player then restarted, and hls.js starts 1 s behind the end of a playlist,
  even one that has not advanced.
- **Fix:** After a playlist timeout, hls.js resumes with its buffer if the edge still answers. Any other restart in the same incarnation, as after an edge
  failure or a pause, starts no earlier than the position at which playback stopped.
- **Cost:** One more request to the edge for each timeout. Browsers that play HLS natively still choose their own start position.
- **Incomplete at first:** `test_hls_dropout_repeats_no_picture` in `tests/player/state_test.py` showed that a restart still repeated 3 to 5 frames in both browsers. A new playlist's times lack the
  reorder delay of 150 ms, and the element limited the seek to that playlist's end. The player now adds the delay, and repeats the seek as the duration grows. A restart skips 80 ms.
- **Test:** That browser test, `hls_continuity_test.mjs` and the first of `hls_source_test.mjs` in `tests/player`, which were seen to fail without the fix.
