# After a show's end, a restart of the HLS player showed its first picture

- **Found by:** An independent tester, a model, that killed the edge of an ended show, or called `playLive()`. The player showed one picture that was 12 to 20 s old.
- **Cause:** The player gave its position only to the video element. hls.js loaded an ended playlist from its first fragment, and Chromium presented that picture before the seek had finished.
- **Fix:** hls.js gets the position too, limited to the playlist's end, beyond which it also loaded the first fragment.
- **Test:** `player.*.hls_end` and `tests/player/hls_continuity_test.mjs`. The tester's script showed 5 or 6 old pictures in each run without the fix, and none with it.
