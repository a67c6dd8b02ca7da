# In HLS, a still picture turned black after 15 s

- **Found by:** An independent tester, a model. It was a cost of [making the edges agree](bug-hls-files-differ-between-edges.md).
- **Cause:** An edge that starts later can read only the retained output, and the picture left that. The log kept the source frames of a pause, but not their processed form.
- **Fix:** A `RetainedFrameRecord` also keeps the processed frame. Every 6 s of a pause, the merge attaches the output's last group of pictures to a bundle without video. Edges pass this *held picture* only to
  relays and packagers. Every packager replaces its own history with it, so the files still depend only on the log. A private picture is never held.
- **Cost:** One group of pictures every 6 s from the leader to each edge, and larger retained frames, which are therefore logged less often. The picture still turns black if the group exceeds 300 frames or 8 MiB,
  if it can no longer be continued (after a takeover or a rejected frame), or while a merger runs an earlier release.
- **Tests:** `HeldPictureTest` and `HlsStreamTest.EdgesAgreeOnAHeldPictureThatHasLeftTheRetention`. The second was seen to fail. The tester's script passes.

| Rejected | Problem |
| --- | --- |
| Edges that have the picture hold it, under other URLs than the black files | Behind a cache, a player would get playlists with different URLs for one segment |
| Retention waits for the picture | The log grows without limit while the audio continues |
| The gateway repeats the picture without a converter | It does not help native publishers, and unprocessed video would have no keyframe for a new edge |
