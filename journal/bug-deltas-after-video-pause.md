# Valid frames were rejected after a pause of the video

- **Found by:** Independent testers, both models.
- **Symptom:** While the audio continued, a video pause of over 10 s, or a lost quorum during a shorter one, cost the delta frames up to the next keyframe.
- **Cause:** After 10 s the leader dropped the references, so that retention could advance and viewers could join at any bundle. A successor logged references only before its first bundle.
- **Fix:** `GapRecord::keeps_references` keeps them, and the leader [logs them again](bug-long-gop-fills-mergers.md) so that the audio expires. A successor logs them before its first gap.
  Keeping them alone would have left new viewers without a join point for the whole pause. `VideoRestartRecord` therefore ends the video's lease, so that the next frame is decodable by itself.
- **Cost:** The video stage restarts once in each such pause. The log of a paused video holds one group of pictures, and audio of about twice its size. It starts only when every merger has peer protocol 4.
- **Test:** `VideoPauseTest`, all seen to fail without the fix.
