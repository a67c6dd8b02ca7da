# With paused video, a lost quorum stalled the audio for 2.9 s

- **Found by:** An independent tester, a model, who killed two mergers while a native publisher sent only audio.
- **Symptom:** The successor accepted the publisher after 0.8 s, but viewers waited for 2.9 s.
- **Cause:** The new log gave the video the 3 s of a source that has not started, although the session was known to lack it.
- **Fix:** A source that was over 1 s behind the other at the predecessor's reported end stays silent for the same session, once the reference frames have had
  their time to arrive. After a rejected unit it has the usual 1 s.
- **Cost:** If the quorum is lost in a show's first 3 s, a source that has not started loses that allowance. If no replica of the old log runs, the wait is still 3 s.
- **Test:** `SourceBehaviorTest.PausedVideoDoesNotDelayTheAudioOfANewIncarnation`, which failed without the fix.
