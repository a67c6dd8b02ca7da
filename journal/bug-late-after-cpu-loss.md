# Served channels are late after a sudden loss of CPU time (partly fixed)

- **Found by:** the scenario `capacity_loss`, and the simulator's `shortages`.
- **Cause:** the units that are in flight at the loss take over 1 s. Until the cutoff falls, the ingests also forward units of channels that are then suspended, and cannot recall them.
- **Fix:** [a second wave of such units](bug-second-wave-in-flight.md) is gone. In a deep shortage, a queue now also sends by rank, and a unit that has waited in the ingest for 1.3 s lowers
  the cutoff to its channel, unless that is the merger's highest or other mergers have capacity. A shortage is deep if the mergers overrun, most channels of the queue are 0.6 s late, and
  under half of their input has been acknowledged since the last pause. Without that condition, the order by rank alone suspended two channels after a pause of 1.5 s.

| Version | Stalls in seeds 90001 to 90024 of the simulated `capacity_loss` | Worst | Too few survivors |
| --- | --- | --- | --- |
| Before | 14 | 3.5 s | 3 |
| Without the second wave | 7 | 2.9 s | 2 |
| Also ranks and the deadline | 5 | 2.15 s | 0 |

In seeds 80001 to 80400 of `shortages`, the last step changed neither the 24 failures nor the 396 suspended channels. A shortened real `capacity_loss`, on four cores of an
overloaded machine, had no stall in three runs with that step, nor in two without. One of the three had 11 needless suspensions that were not traced.

- **Still open:** the first wave takes up to 1.3 s, and the channels that stay need a further commit. Only a leader that served its results by rank could shorten that.
- **Tried and dropped:** a floor of one batch in flight instead of two left 5 stalls in 20 shortened runs, against 4. Dropping to the floor once a unit is 0.6 s in flight changed nothing. Making no
  rebalancing move from a node that lacks throughput changed the stalls in 400 seeds of `shortages` from 5 to 4.
- **Cost:** in a deep shortage, the lowest channels fall behind sooner.
- **Tests:** `InputPacingTest.DeepShortageOfCpuTimeServesTheHighestChannelFirst`, which was seen to fail without the fix, and `PauseOfAnOverrunningMergerSuspendsNothing`. The deadline has no
  test of its own. The rest is the expected failure `known_issue.simulated_shortages`.
