# Three reported stalls of leases did not reproduce

- **Found by:** Developers, models, in a simulator sweep, [a test under other seeds](cost-per-frame.md) and [the audit](audit.md). Nothing was changed for them.

| Report | What was tried |
| --- | --- |
| With only processor faults, an output was silent for 2,089 ms (seed 700345) | That seed and seeds 700,001 to 701,000 of the profile `processors` pass. A seed names a run only within one version, so this shows no cure |
| Tracks bounce between saturated processors until they fall back | `FullPoolTest.CatchesUpOnTheBacklogOfAllChannelsWithoutFallback/WholeTracks` with seeds 1 to 24: 19 pass. In the other 5, a channel of the full pool never has a viewer, probably because it is refused, and the test stops before its check of fallback |
| A video stage that barely reaches real time stays withheld after a starvation | 30 simulated stages that need 90 to 99.75% of real time, with replays of up to 98% and up to 1.5 s of start-up, all recover within 12 s of a pause of every processor. The only sighting was under ThreadSanitizer, where the stage may have been slower than real time |

- **Test:** `SlowStageTest.VideoStageThatBarelyReachesRealTimeRecoversAfterAPauseOfAllProcessors`, which has never failed.
