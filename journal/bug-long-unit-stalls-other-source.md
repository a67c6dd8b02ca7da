# A unit with a long duration stalled the other source

- **Found by** an independent tester, a model, that ran the cluster under faults.
- **How it showed.** A still picture with a duration of 8 s held back the audio for 8.1 s.
- **Cause.** The leader logged no gap within the last unit's duration, but the pairing waits for a gap.
- **Fix.** A gap needs only to be later than the last timestamp.
- **Cost.** None.
- **Test.** `PausedInputTest.AudioPassesAFrameWithALongDuration`.
