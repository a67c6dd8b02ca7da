# The player could seek to a position that it had passed

- **Found by:** A model that read every seek of the player, after a measurement had shown one older picture in Firefox on a steady link. That picture was not reproduced, so these causes are not proven to be its cause.
- **Cause:** Firefox reports its position up to 40 ms late, so a seek to just after it goes back. And a new timeline, as after a pause, started at a distance from the live position that ignored how far the previous one had played.
- **Fix:** A seek within buffered media moves at least 80 ms. The player remembers where it stopped in each output, and a new timeline shows nothing before that.
- **Cost:** The seek after a `shifted` range of HLS audio skips 80 ms instead of 1 ms.
- **Test:** The last two of `tests/player/playback_steering_test.mjs`, which were seen to fail without the fix.
