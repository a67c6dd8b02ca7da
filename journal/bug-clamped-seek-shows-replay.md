# Over the WebSocket, a busy Firefox showed an older picture at a takeover

- **Found by:** A model that blocked the page's main thread for 200 of every 300 ms during takeovers.
- **How it showed:** One decode-only frame was shown, after a seek that ended 40 ms before its target.
- **Cause:** A browser clamps a seek to the seekable range, which ends with the buffer of a live `MediaSource`. If the last frames before a takeover were still waiting for their append, the seek ended before the
  decode-only frames, and playback ran through them. A change to a lower rendition has such frames too, so this may be the older picture that Firefox once showed on a steady link.
- **Fix:** The seekable range includes the target of the seek.
- **Cost:** None.
- **Test:** `tests/player/media_writer_test.mjs`, which was seen to fail without the fix. With the blocked page, 1 of 4 pauses of the video processor showed an older picture before, and 0 of 8 after it.
