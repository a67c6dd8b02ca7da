# A merger that had restarted or caught up shortened the playout delay of a burst

- **Found by:** A developer, a model, while it fixed [the same leak at a running leader](bug-burst-shortens-playout-delay.md).
- **Symptom:** A publisher paused for 3 s and then sent its backlog. After a restart of the mergers, the burst was released after 5.5 s instead of 8 s.
- **Cause:** The log held no arrival times, so a merger took the units that it had not observed to have arrived in real time.
- **Fix:** Under an operator's delay, the leader logs an `ArrivalRecord` whenever the arrivals have moved by over 40 ms against the timestamps. Each checkpoint holds the sum and the peak of those shifts since the
  previous one. The sum dates the checkpoints, and the peak limits the units between them, so a sender that always sends in bursts causes no freeze. A follower that finds a late unit in a backlog drops what it has observed, and uses the log.
- **Cost:** One record of about 20 bytes per shift. Earlier releases store and ignore it, and a leader of one logs none.
- **What remains:** The records follow the source that is ahead. The other one's lag is sampled at the checkpoints.
- **Tests:** `EnforcedDelayTest.RestartedMergersHoldTheBurstForTheWholeDelay` and `PlayoutArrivalTest.LateUnitsOfABacklogDoNotInheritTheEarlierOffset` were seen to fail without the fix.
  `FollowerThatHasCaughtUpHoldsTheBurstForTheWholeDelay` and `RestartedMergersAddNoGapToARepeatedBurst` pass without it too.
