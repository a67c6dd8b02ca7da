# After an encoder's restart, the old words appeared over the new picture

- **Found by:** An independent tester, a model, that killed a publisher in mid-speech and published silence 7 s later.
- **How it showed:** The last words before the failure were shown for 3.5 s after the restart.
- **Cause:** The recognizer ended the utterance only when the new audio was silent, and dated its words as if there had been no gap. The `captions` stage showed any text, however old.
- **Fix:** A gap of over 1 s in the timestamps ends the utterance, whose words keep their times. After a gap of over 3 s, for which a player shows a caption, `captions` drops its waiting lines and the sentences that ended before the gap.
- **Cost:** The last second of speech before such a gap may get no caption. A voice-over still speaks the interrupted sentence afterwards, with its subtitle.
- **Test:** `Transcribe.GivesNoCaptionForSpeechBeforeAnEncodersRestart` and `AudioModelTest.CaptionsDropWaitingLinesOnlyAtAGapThatOutlastsACaption`. Both were seen to fail without the fix.
- **Still open:** This fix works only if the timestamps keep the gap, as when the encoder's clock has kept running. Another tester, also a model, showed that a restarted RTMP encoder still gets the old words
  for 3.7 s: its session continues 0.14 s after the previous one, so the stages cannot tell it from a backup's takeover, and the first test feeds a gap that the cluster has closed.
  A fix must either mark the restart in the units, which changes the log and what viewers receive, or keep a gap, which changes the timeline. Neither was tried.
  `Transcribe.GivesNoCaptionForSpeechBeforeARestartWhoseGapIsClosed` is its expected failure.

**Tried and withdrawn.** A gap of 3.2 s in the timestamps after a long outage removed the old captions, but `audit.media` then failed 3 of 3 runs with an unexpected picture in HLS, and passed 3 of 3 without it.
