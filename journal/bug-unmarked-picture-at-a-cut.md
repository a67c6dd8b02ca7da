# The last frames before a cut among B-frames showed a neighbouring picture

- **Found by:** the audit, whose checker then excused it.
- **How it showed:** before a reconnect or a lost quorum, the last two frames showed a picture up to 67 ms away, without a mark.
- **Cause:** their own pictures were in frames that never arrived, and the video stage took the nearest one.
- **Fix:** it no longer occurs. Since 9e2a475 the stage repeats the previous picture and marks it `repeated`, which a test of every cut confirms. The audit's exemption is deleted.
- **Test:** `EncoderReconnect.EveryCutShowsOwnPicturesOrMarkedRepetitions`.
