# After an encoder's restart, the old words appeared over the new picture

- **Found by:** An independent tester, a model, that killed a publisher in mid-speech and published silence 7 s later.
- **How it showed:** The last words before the failure were shown for 3.5 s after the restart.
- **Cause:** The recognizer ended the utterance only when the new audio was silent, and dated its words as if there had been no gap. The `captions` stage showed any text, however old.
- **Fix:** A gap of over 1 s in the timestamps ends the utterance, whose words keep their times. After a gap of over 3 s, for which a player shows a caption, `captions` drops its waiting lines and the sentences that ended before the gap.
- **Cost:** The last second of speech before such a gap may get no caption. A voice-over still speaks the interrupted sentence afterwards, with its subtitle.
- **Test:** `Transcribe.GivesNoCaptionForSpeechBeforeAnEncodersRestart` and `AudioModelTest.CaptionsDropWaitingLinesOnlyAtAGapThatOutlastsACaption`. Both were seen to fail without the fix.
