# A source that stopped just before a lost quorum stalled the other for 2.9 s

- **Found by:** a tester, a model, that stopped the video 70 ms before it killed two mergers.
- **How it showed:** the successor accepted the publisher after 0.8 s, but viewers had no audio for 2.9 s (3.7 s in 0.3.0).
- **Cause:** the new log gave the video the 3 s of a source that has not started. Only a source that was already silent in the predecessor was exempt.
- **Fix:** a source that the continued session has already published has the usual silence timeout of 1 s. The leader logs the gap, so every release builds the same bundles from the log.
- **Cost:** after a lost quorum, a source that resumes over 1 s after the other has units rejected as `late`, as it would within one incarnation.
- **Test:** `SourceBehaviorTest.VideoThatStopsJustBeforeALostQuorumDoesNotStallTheAudio`, which was seen to fail without the fix. The tester's case now has a gap of 0.9 s.
