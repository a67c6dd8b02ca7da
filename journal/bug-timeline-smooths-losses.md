# The timeline moved correct timestamps, and small forward steps stay

- **Found by:** the timeline's property test, at seed 58526.
- **How it showed:** in a stream with many lost frames, a correct timestamp moved by 10 ms.
- **Cause:** each loss counted as two irregular steps, so the stream was smoothed like one with jitter.
- **Fix:** a step that is a multiple of its neighbour is regular.
- **Test:** `TimelineTest.FrequentLossesAreNotSmoothedLikeJitter`.
- **Not fixable:** a forward step of under 500 ms in one clock, behind a muxer that sorts by timestamp. It yields the same timestamps at the same arrival times as a loss of that many frames ([media-timeline.md](media-timeline.md#what-cannot-be-decided)), so removing it would put every such loss out of sync.
