# One load signal

**Problem.** The coordinator judged load in three places, with five flags and their own thresholds. `brief_contention` once refused 2 of 20 channels.
`partial_capacity_loss` failed a quarter of its simulated seeds, and moves between equally limited mergers stalled channels.

**Now** each report becomes one level for the CPU and one for the disk. A single number was considered and dropped. A throttled loop with a
delay of 3 ms is a bad receiver but still admits channels, whereas a slow disk must be left whatever the receivers' CPU load is.
The first version removed only 22 lines, and the limits on starts below added more than that again.

## Refusals without lasting evidence

The suspect was the stricter delay limit after a shortage, which was wrong. A merger that was being evacuated took no replica, and with three
mergers that was a refusal after two bad reports. In the simulator, one merger with 0.03 cores for 1 s during a ramp of 20 channels caused 9 to 15
refused requests in each of six seeds, and now none. By the code, a start that waited for a stalled disk was refused too, because
the disk's flag cleared before the merger became eligible. Which of the two hit the real run is unknown.

## Receivers

Stalls in seeds 1 to 576 of `simulate --profile shortages`. Any change alters all later events, so a difference of five means little.

| Work leaves a limited merger if | Failed seeds | Stalls with four mergers | With three |
| --- | --- | --- | --- |
| One merger looks idle (before) | 77 | 30 | 23 |
| Two do, and a disk without bandwidth counts as overloaded instead of slow | 68 | 28 | 15 |
| Three do, or two with 3/4 of its load, or one such after 3 s (kept) | 56 | 6 | 22 |
| The same, but late channels keep their leader while a quorum is limited | 56 | 6 | 21 |
| Never, as a bound | 45 | 6 | 14 |

Four mergers in three zones leave two with half the load. Their disks synced in 1 ms until the copy of one log's head took them to 250 to 800 ms.
So being idle proves nothing unless the receiver carries as much as the source.

With three mergers, the one with the fewest leaderships stays within the same quota and looks idle until it gets the others' leaderships.
No report distinguishes it from a healthy merger, for which the move is right, so these stalls remain.

## An overloaded leader

A throttled leader took 0.3 to 1.1 s to hand over, and its channel got no successor because both followers were healthy. A merger also became
eligible again once a quarter of its load was left, which denied the rest their successors. `partial_capacity_loss`, cut to 10 s, in 60 simulated seeds:

| Version | Failed |
| --- | --- |
| Before | 16 |
| Decide at each report, and keep no load on a severely overloaded merger | 11 |
| Also a successor for a late channel of such a leader | 0 |

The whole scenario then passed 36 of 36 seeds. The cost is a discontinuity for those channels.

## Starts with a backlog

A start that has waited brings as many seconds of units. `starved_mergers` failed when several were admitted in a lull.
These are real runs of 18 s, two or four at once on six cores, at load averages near 100. Other quotas imitate other processors.

| Version | Passed, by cores per merger |
| --- | --- |
| The signal alone | 0.085: 2 of 3; 0.1: 2 of 3 |
| The first starts are limited by the utilization | 0.085: 3 of 3; 0.1: 3 of 3 |
| Also one start at a time after frequent overloaded reports | 0.06 to 0.1: 18 of 18; 0.14: 4 of 6 |
| Also refuse starts that have waited 3 s for such a node | 0.1, 0.12 and 0.17: 18 of 18; 0.14: 5 of 6 |

Without the last rule, a merger at its limit could admit one start per second for a minute. The remaining failure admitted 12 starts with 1.5 s of backlog each.
Counting a start by its backlog was not tried, because it would also slow a burst of 2,000 on a healthy cluster.

## Ten runs each

On six cores at load averages of 60 to 140, together with that day's changes to the ingest's cutoff.

| Scenario | Passed | Longest gap of those |
| --- | --- | --- |
| `starved_mergers`, four runs at once | 10 | 0.36 s |
| `starved_ingests`, likewise | 10 | 0.52 s |
| `partial_capacity_loss` | 9 | 1.08 s |

The failed run survived the fault itself. It suspended channels at least 13 s later, after one of the three unthrottled mergers had become overloaded too.
The cause was not traced. `shortages` then failed 15 of seeds 1 to 192, four of them with stalls, against 34 and 25 before.
