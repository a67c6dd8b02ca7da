# A track bounced between busy processors until it fell back

- **Found by** the project's own simulator.
- **How it showed.** After a backlog of 2.5 s on a full pool, `FullPoolTest` failed for 12 of 40 seeds: one track changed its processor three times in 0.8 s, and then missed its deadline.
- **Cause.** The winner of a hedge inherits a backlog, so it looked late at once. Each further takeover discarded the work in flight.
- **Fix.** For 1 s after replacing a slow processor, mere lateness starts no hedge. Silence, and lagging beyond the stage's latency, still do. No seed of 24 falls back.
- **Cost.** If the winner's processor also slows down within that second, its hedge starts up to 0.5 s later.
- **Test.** `FullPoolTest.CatchesUpOnTheBacklogOfAllChannelsWithoutFallback/WholeTracks`.
