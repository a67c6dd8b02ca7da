# A slide show stalled for 2.3 s when its only video processor was paused

- **Found by:** The developers, models, when they registered `extreme_sources` in CTest. 0.3.0 fails it in the same way.
- **How it showed:** A channel with one frame per second has a fast video stage that declares 1.65 s. While the only video processor was paused, its first fallback frame was 2.3 s late.
- **Cause:** A leader hands over when it loses a processor pool. The new one estimates the video's delay from the timestamps of the undecided frames. With fewer than two it assumes the declared latency,
  and waited for that plus a failover. It also restarted the deadline of a frame that had already waited.
- **Fix:** If such a frame has waited for 1.4 s and no reachable processor has its lease, it falls back. Its age is estimated from the audio that has followed it. That estimate alone did not fix the scenario.
- **Cost:** If the stage really is slow, the fallback runs ahead of it, and lasts longer once a processor returns. Without audio, the frame's wait before the election still counts twice.
- **Tests:** `SlideShowTest`, which was seen to fail. `scenario.extreme_sources` is no longer an expected failure.
