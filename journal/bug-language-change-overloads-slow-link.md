# Quick changes of language on a slow link gave seconds of black

- **Found by:** An independent tester, a model, that changed the language eight times, 1 s apart, at 400 kbit/s.
- **How it showed:** No new picture for 6.5 to 7.5 s, partly black.
- **Cause:** Each change opened a second connection, and both carried the video until the new one had caught up. The edge saw a full link and sent only sound. The next connection then had no picture to repeat.
- **Fix:** Below the best rendition, the new connection replaces the current one, and continues at its cursor. A connection is replaced only once it is 2 s old, so quick changes share a handshake.
  A player with a token first asks the `access` path, because an expired token would get no new connection.
- **Cost:** On such a link, and in the first seconds of playback, a change can take 2 s longer, and the buffer has to cover a handshake. In Firefox the same steps now gave no black, and one freeze of 0.31 s.
- **Test:** "changes its language on a slow link" in `tests/player/stream_client_test.mjs`, which was seen to fail without the fix.
  `test_language_changes_on_a_slow_link_keep_the_picture` in `weak_link_test.py` repeats the steps in both browsers. Without the fix, one run in Firefox froze for 8.5 s, but one in Chromium passed.
- **Still open** [over HLS](bug-hls-language-changes-freeze-slow-link.md).
