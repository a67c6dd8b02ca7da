# A slide show with rare keyframes filled the mergers

- **Found by** an independent tester, a model, whose part was the client protocols.
- **How it showed.** With one frame per second and a keyframe every 250 frames, the logs filled their disks in 115 s, and another channel was ended.
- **Cause.** Every replay started at the last keyframe, so all later entries stayed on disk and in memory, the audio and its results included.
- **Fix.** Once those outweigh the released frames twice, and at most every 15 s, the leader logs the frames again as `RetainedFrameRecord`, and a replay starts there. A limit
  on the duration of a group of pictures would have refused x264's default at such a rate.
- **Cost.** Such a channel logs at most half as much again. It starts only when every merger has peer protocol 4, and a merger of an earlier release must not join afterwards.
- **Test.** `SlideShowTest`.
