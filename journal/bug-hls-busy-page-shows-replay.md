# Over HLS, a busy page showed an older picture at a takeover

- **Found by:** `player.firefox.takeover`, once, on a busy machine. A model then reproduced it by blocking the page's main thread for 200 of every 300 ms.
- **How it showed:** One picture from up to a group of pictures earlier.
- **Cause:** hls.js appended a takeover's decode-only frames as soon as it had loaded them. Only a timer, which had to seek within 80 ms, kept them from being shown.
- **Fix:** As over the WebSocket, the frames reach the element's buffer only together with the seek over them. The player appends a copy of the fragment that ends before them, and
  defers the complete one. A late timer now gives a stall.
  That exposed a second fault: Firefox can stop 50 ms before the end of its buffer and still report `HAVE_FUTURE_DATA`, so the seek never came. A constant position now counts as a stall, on both transports.
  With whole segments, the stall of one seek also counted for the next takeover, and skipped the 4 s between them. Over HLS, a stall under 1.5 s now skips at most 0.5 s.
- **Cost:** hls.js loads no further video until playback reaches the takeover. On a link that barely carries whole segments, that can add a stall of one segment's loading time, which was not measured.
  Browsers that play HLS natively, and other HLS players, can still show the frames.
- **Test:** `tests/player/hls_replays_test.mjs`. It fails with the old code, but only because that lacks the interface. With the blocked page in Firefox, 1 of 4 pauses of the video processor showed an older picture before the fix, and 0 of 8 after it.
