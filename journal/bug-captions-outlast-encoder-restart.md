# After an encoder's restart, the old words appeared over the new picture

- **Found by:** An independent tester, a model, that killed a publisher in mid-speech and published silence 7 s later.
- **How it showed:** The last words before the failure were shown for 3.5 s after the restart.
- **Cause:** The recognizer ended the utterance only when the new audio was silent, and dated its words as if there had been no gap. The `captions` stage showed any text, however old.
- **Fix:** A gap of over 1 s in the timestamps ends the utterance, whose words keep their times. After a gap of over 3 s, for which a player shows a caption, `captions` drops its waiting lines and the sentences that ended before the gap.
- **Cost:** The last second of speech before such a gap may get no caption. A voice-over still speaks the interrupted sentence afterwards, with its subtitle.
- **Test:** `Transcribe.GivesNoCaptionForSpeechBeforeAnEncodersRestart` and `AudioModelTest.CaptionsDropWaitingLinesOnlyAtAGapThatOutlastsACaption`. Both were seen to fail without the fix.
- **Incomplete at first:** That worked only if the timestamps kept the gap. Another tester, also a model, showed that a restarted RTMP encoder still got the old words for 3.7 s,
  because the leader continued its timeline after 0.1 s. A mark in the units would not have sufficed: players show a caption for 3 s of media time.
- **Second fix:** If a channel with captions has had no unit for 3.2 s, a session with another clock continues 3.2 s later. The offset is logged, so all releases build the same bundles.
- **Its cost:** Players skip that gap. An HLS player that does not seek shows the last picture for 3 s longer, and stays that much further behind.
- **Its tests:** `RestartedEncoderTest.LongOutageLeavesAGapThatOutlastsACaption`, and `test_encoder_restart_shows_no_old_caption` in `tests/player/state_test.py`. Both were seen to fail without it.
  The tester's case, with a real encoder, failed before and passes now. `Transcribe.GivesNoCaptionForSpeechBeforeARestartWithAnotherClock` feeds the stages the shortest such gap.
- **Still open:** A restart within 3.2 s looks like a backup's takeover, whose captions must continue.
