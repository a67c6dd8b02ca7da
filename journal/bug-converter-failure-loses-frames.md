# A converter that crashed or hung lost the frames that it held

- **Found by:** A developer, a model, as the cost of [replacing a hung converter](bug-hung-converter.md).
- **How it showed:** After SIGKILL, the audio had a gap, and the video one up to the next keyframe.
- **Cause:** The gateway kept no request that it had sent.
- **Fix:** It keeps the unanswered requests, the video since a recovery point, and 500 ms of audio. A new process gets them again, and starts its output directly after the last frame of the old one. Audio keeps its packet grid.
- **Cost:** Up to one group of pictures, or 300 frames of MPEG-2 or MPEG-4, in memory for each video converter, and both sources wait while the new one decodes it. If the second process fails on the same requests, the input is the likely cause, and
  the frames are dropped as before. So are those of a group of over 2,048 frames or 64 MiB.
- **Test:** `ConversionTest.CrashOfTheConvertersLosesNoFrame`, which was seen to fail without the replay.
