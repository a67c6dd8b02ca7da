# An utterance lost its start if the leader and the processor both changed

- **Found by:** A developer, a model, as the remainder of [an earlier fix](bug-move-loses-utterance.md).
- **How it showed:** The successor of `transcribe`, `captions` or `translate` got only the last packets, and not the utterance in progress.
- **Cause:** Checkpoints left out the packets that only such a replay needs, so a new leader did not have them.
- **Fix:** Checkpoints cover them, as they do for sentence stages. No bundle depends on them.
- **Cost:** During speech, a new leader or replica of a real channel reads the log from the start of the utterance: typically a few seconds, and at most 2,048 packets. That was not measured with many channels.
- **Test:** `MergeState.NewLeaderHasTheReplayOfAStageWithoutSentences`, which was seen to fail. It replaces a test of the opposite.
- **Regression:** a tester, a model, found that a show whose audio stops then never truncated its log, because the replay kept its last packets in every checkpoint. A paused source now
  keeps no replay. `MergeState.ReplayOfStoppedAudioDoesNotRetainTheLog` was seen to fail without that.
