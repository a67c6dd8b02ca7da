# Stalls under overlapping faults

**Problem.** At 92903f1, the churn seeds 15643 and 18333 stalled for 2.1 and 2.6 s. A seed names a run only within one version, so
`overlapping_faults_test.cpp` scripts both fault sequences on the fleets of those seeds. The figures are for 100 timings of each; CI runs the first ten, and requires only 2.6 s.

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

## What remains

| Case | Cause | Not tried |
| --- | --- | --- |
| 18333, up to 2.2 s | The output has already waited 1.1 s for a silent processor when the quorum is lost, and the ingest then waits 750 ms | An earlier request when one merger is silent and another is slow. Under contention that would start needless successors |
| Both, up to 2.5 s | A quorum with a slow disk commits once, which restarts the ingest's 750 ms | Measuring the stall by the age of the oldest unacknowledged unit |
| `double_failures`, 1 of 1,500 seeds, 2.1 s | On links of 6 MB/s, 400 KB of reference frames pass the ingest, the leader, its followers, the edge and the viewers in turn | Leaving decode-only frames out of a bundle that falls back |
