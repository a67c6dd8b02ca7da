# Caption lines that were queued at the end of a show were not sent

- **Found by:** A developer, a model, who read the code.
- **How it showed:** Lines wait until the earlier ones could be read. If the show ended meanwhile, its last words were missing.
- **Cause:** `captions` had answered every unit when it learned of the end.
- **Fix:** While lines are queued, it answers one unit later, and adds them all to the last result.
- **Cost:** Such a line comes one packet later. In HLS, the last cue ends with the media. The lines are still lost if the input pauses for 400 ms before the end, as when an encoder disconnects. Sending them at every
  pause was rejected: after a stage that answers in bursts, or during a failover, viewers would get them early and twice.
- **Test:** `AudioModelTest.LastCaptionHasTheQueuedLinesWhenTheStreamEnds`, which was seen to fail.
