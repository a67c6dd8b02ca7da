# A delayed channel was shown as ended while it was on the air

- **Found by:** a tester, a model, that used the dashboard as an operator would.
- **How it showed:** with a playout delay of 20 s, an ended channel was "ended" without viewers, and one without a publisher had "no output", 20 s before viewers noticed either.
- **Cause:** the leader stopped reporting when its log was finished, the coordinator kept reports of live channels only, and the diagnosis measured the log instead of the viewers' output.
- **Fix:** edges report the viewers of logs that they have read to the end. An ended channel has the condition `playing_out` for its delay, and the diagnosis says how much output the delay still holds.
  `no_input` still appears at once, because that is the time in which an operator can react.
- **Tried first:** reports from the finished leader. The test on real processes showed that an edge closes its subscription at the end of the log, so the leader counts nobody.
- **Regression:** the first version counted the delay from the end, so a show that ended after a long pause was `playing_out` with nothing to send. Another tester, also a model, found that.
  It now counts from the last input (`AChannelThatEndsAfterALongPauseHasNothingToPlayOut`).
- **Limit:** a coordinator that was elected after the end does not know its time, and shows `playing_out` while a delayed channel has viewers.
- **Tests:** `EventsTest.AnEndedChannelKeepsItsViewersDuringThePlayoutDelay` and `ChannelHealthTest.DiagnosisCountsTheOutputThatThePlayoutDelayHolds`, both seen to fail without the fix, and
  `test_ended_channel_keeps_its_viewer_during_the_playout_delay` on real processes.
