# Stalls under overlapping faults

**Problem.** At 92903f1, the churn seeds 15643 and 18333 stalled for 2.1 and 2.6 s. A seed names a run only within one version, so
`overlapping_faults_test.cpp` scripts both fault sequences on the fleets of those seeds. The figures are for 100 timings of each; CI runs the first ten, and requires 2 s.
For a while it required only 2.6 s, which hid the broken promise.

- **15643:** beside a slow disk, the leader fails, and 137 ms later the ingest that has the reference frames.
- **18333:** beside a slow disk, a video processor, an ingest, an audio processor and then the leader fail within 1.1 s. The stages take 8 s to start.

| Change, cumulative | 15643: timings with a stall | Longest gap | 18333: timings with a stall | Longest gap |
| --- | --- | --- | --- | --- |
| None | 12 | 2,639 ms | 13 | 2,568 ms |
| A frame that lacks its keyframe logs a gap, so audio no longer waits for the next keyframe | 5 | 2,436 ms | 13 | 2,568 ms |
| A successor waits 150 ms for reference frames instead of 333. A new leader shortens its deadlines also when its buffers begin at the undecided frame | 2 | 2,436 ms | 10 | 2,568 ms |
| A track does not wait for a stage whose known start-up time ends after the deadline | 2 | 2,351 ms | 9 | 2,205 ms |

The last change makes the same units fall back, only sooner: 700 ms in `slow_startup.txt`. The second row was found by a wrong guess:
the deadline of a new leader looked too long by design, but its shortening was skipped just after each keyframe.

After the changes to overload control, 14 timings of 18333 stalled, for at most 2,528 ms.

A leader that had lost both followers could also cancel its own successor with a report, which cost a second. The coordinator now ignores
such a report while it finds two of the mergers silent.

## An early successor beside a slow disk

In the traced timings, the time went to a failover that could not succeed in time. The longest ones of 18333:

| From the last bundle | Event |
| --- | --- |
| 0 to 1,140 ms | The output waits for a failed video processor. Then a merger fails |
| to 1,890 ms | The remaining quorum needs the slow disk for a vote and each commit, at up to 700 ms per sync. The ingest waits 750 ms |
| to 2,180 ms | The successor starts in 30 ms, and its first bundle takes 270 ms |
| or to 2,540 ms | The coordinator refuses the successor: a load report has only the fastest sync of its interval, and the last one was good |

During a failover the ingest now asks after 375 ms. The coordinator agrees that early only if a remaining member has reported a sync of
200 ms within the last second, and two other mergers have fast disks. Three such syncs would have exceeded the 750 ms anyway. The second
condition prevents needless successors where all disks are slow. A merger without replicas counts as fast.
The request has no new field: the coordinator takes the age of the failure from the merger's last report, so its ordinary rules apply from 500 to 750 ms on.

| Change, cumulative | 15643: timings over 2 s | Longest gap | 18333: timings over 2 s | Longest gap |
| --- | --- | --- | --- | --- |
| None | 1 of 100 | 2,203 ms | 14 of 100 | 2,540 ms |
| The early request while there is no leader, and the memory of slow syncs | 0 of 200 | 1,561 ms | 2 of 200 | 2,096 ms |
| Also after the failure of a follower | 0 of 400 | 1,561 ms | 0 of 400 | 1,927 ms |

The margin is small, and a longer chain of faults still adds up to more than 2 s. Two unreachable mergers still get 750 ms, so that a
shorter pause causes no discontinuity.

## The first bundle of a successor

`double_failures` missed 2 s in 1 of 1,500 seeds (581, with 2,016 ms). The first explanation was the 400 KB of reference frames on links
of 6 MB/s. The trace showed another part: the successor waited 567 ms for a translation that declares and needs 2.5 s. A successor now waits
100 ms per stage for a [bursty](bursty-stages.md) track, and the first bundle of that seed arrives 286 ms sooner.

Afterwards, seeds 1 to 4,000 of `double_failures` and of the default profile passed. One run each of `double_failure`, `slow_disks` and `storage_faults`
passed on real processes. `lagging_quorum` failed its one run, at the lowest priority on a shared machine: the failover took 635 ms, but 8 s later both
remaining mergers were overloaded at once, with a gap of 2,960 ms. The cause was not established.
