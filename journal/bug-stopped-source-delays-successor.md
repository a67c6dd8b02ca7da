# A source that stops just before a lost quorum delays the other (open)

**Found by** a tester (a model). If video or audio stops under 1 s before two mergers fail, the other source has a gap of 2.9 s (3.7 s in 0.3.0).

**Cause.** The successor waits for both sources of the continued session for the whole start timeout. No fix was tried.

**Test.** `known_issue.video_stop_at_lost_quorum_stalls_audio` is an expected failure.
