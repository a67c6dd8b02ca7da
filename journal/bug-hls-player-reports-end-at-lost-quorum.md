# Over HLS, the player reported the end of a show at a lost quorum

- **Found by:** A tester, a model, that killed two of five mergers while Chromium played HLS.
- **How it showed:** The state was `ended` for 1.1 to 2 s, and the picture froze for 2.2 to 3 s, although the successor was available after 1 s.
- **Cause:** When a playlist ended, the player ignored the first answer even if it named the successor. It also took a 503, or no answer, for an end.
- **Fix:** If the first answer names another incarnation, the player plays the rest of the playlist, for at most 2 s, and continues there. Only a 404 or the ended playlist itself means `ended`.
- **Cost:** After a real end, the state is `reconnecting` while the edge is unavailable.
- **Test:** `tests/player/hls_source_test.mjs`. The cases of the successor and of the 503 were seen to fail without the fix.
