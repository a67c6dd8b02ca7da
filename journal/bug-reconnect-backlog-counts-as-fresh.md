# The backlog of a publisher that had reconnected counted as fresh (partly fixed)

- **Found by:** a reviewer, a model, in the simulator's `shortages`.
- **How it showed:** six publishers reconnect after 1.2 s, as their merger loses two thirds of its capacity. The highest channel was 2.4 s late, because the cutoff fell too late.
- **Cause:** a unit's lateness counted from its arrival at the ingest, not from its wait in the publisher.
- **Fix:** the units that arrive in the first 0.5 s of a resumed connection are older than the last of them by the difference of their timestamps.
- **Rejected:** using the timestamps for the whole connection. A jump in them, or a source that is faster than real time, would count as lateness at any time.
- **Cost:** a shortage that follows such reconnects suspends channels earlier. The same 6 of 150 new `shortages` seeds fail before and after, and none of 250 of `shortages_and_faults`. It was not measured on real processes.
- **Still open:** the cutoff ignores one channel that is far behind the others, so that a burst suspends nothing. A first version of the fix made such a channel 1.9 s late instead of 1.6 s. A backlog that arrives slowly, or in a successor, still counts as fresh.
- **Tests:** `InputPacingTest.BacklogOfAReconnectCountsInAShortage`, which was seen to fail without the fix, and the expected failure `BacklogOfASingleReconnectCountsInAShortage`.
