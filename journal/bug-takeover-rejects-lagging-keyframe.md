# A backup whose video lagged its audio lost its first keyframe

- **Found by** an independent tester, a model, whose part was the encoders.
- **How it showed.** Its keyframe was rejected as `late`, and viewers had no video for 2 s.
- **Cause.** The session's offset came from its first unit, and left only 100 ms for an earlier unit of the other source.
- **Fix.** A takeover that starts with audio waits for its first frame, and the earlier of the two sets the offset.
- **Cost.** If that frame does not come, the takeover's audio starts 400 ms later.
- **Test.** `PausedInputTest.TakeoverKeepsAKeyframeThatLagsItsAudio`.
