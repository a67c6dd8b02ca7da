# A backup with one source stalled its takeover for 3 s

- **Found by:** a tester, a model, whose RTMP or SRT backup lacked audio or video, or had to wait for a keyframe.
- **How it showed:** viewers had no bundle for 3 s after the primary failed, instead of 0.4 s.
- **Cause:** each new session gave both sources the 3 s of a source that has not started.
- **Fix:** a backup that takes a running show over has the usual silence timeout of 1 s. A native encoder that restarts keeps the 3 s.
- **Cost:** the gateway publishes every encoder as a backup. If one restarts and sends its first frame over 1 s after the audio of the same time, its video is rejected up to the next keyframe.
- **Test:** `SingleSourceTakeoverTest`, whose case for a backup was seen to fail without the fix.
