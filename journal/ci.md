# A short CI run that hides nothing

**Problem.** `.ci/run` took 2,374 to 3,107 s on 32 cores. By the scenarios' durations and declared cores, about 1,600 s of that were real-time tests. They judge
deadlines on a host that steals up to half of the CPU time in bursts, so each minute of them is also a chance of a false failure.

All figures below come from a machine with a load average of 60 to 180, in one run each.

| Change | Gain by itself |
| --- | --- |
| 23 real scenarios run in simulated time, with all their limits, beside the other tests | About 850 s less of real-time tests, computed from their durations. They cost about 550 CPU s |
| A real-time test is pinned to twice its declared cores, instead of all sharing 32 cores with 16 declared | No time. With 1.5 times, three tests lacked CPU time while the host stole about half of it |
| Firefox's five copies of the browser tests run only in `full` | About 30 s, computed from Chromium's durations |
| clang-tidy's results are cached by content | The scan of all includes takes 18 CPU s, and a whole run about 16 CPU s for each of 750 files |
| TSan omits 13 single-threaded components and the simulator's seeds | Not measured. They are a third of the release tests' time |
| The cluster tests with browsers and encoders run under the sanitizers only in `full` | On an idle machine the two remaining steps take 51 and 42 s. The time before was not measured there |
| `make test` runs after lint, on three quarters of the cores | None. Beside lint, the host had stolen 39% of its CPU time |
| The upgrade test opens recorded data instead of compiling an invented release | One build less; each release takes 10 s |

## What failed or was rejected

- **A precompiled header** with the standard library, spdlog, fmt, Boost.PFR and Abseil gained nothing: three files took 5.9, 6.7 and 14.9 CPU s without it, and 6.6, 6.9
  and 14.6 with it. The flags are unchanged.
- **The three configurations' tests side by side** were not tried. Each has real processes with deadlines, and CTest cannot share cores between runs.
- **Sanitized cluster tests beside lint and the unit tests** failed twice in one run, while the host stole up to 61% of a saturated machine. They now run afterwards.
- **Other work beside the real-time tests** would save minutes, but a full machine [loses more time to its host](contention.md).
- **Simulated scenarios need memory.** Each simulated disk held its own copy of every payload, so a run took ten times its source bytes: 4.3 GB for `constant_delay`, and 20 GB for
  `lagging_quorum`. Five runs of that exhausted 128 GB. Simulated disks now share equal payloads. A second reader (a model) rejected running `merger_churn` and `rebalance` at a quarter of their
  channels, and found that `coordinator_faults`, `full_disks` and `translation_failure` test things that the simulator lacks, so those three stay real. So does `rebalance`, whose
  whole simulation had not finished after 9 CPU minutes.
- **`lagging_quorum` failed in the simulator,** with an added delay of 2,081 to 2,108 ms, and later in real runs too. The simulator was right; see [the cause](bug-reconnected-merger-resends-units.md).

## Expected failures

A test that skips on its bug and passes otherwise cannot fail. With `EXPECT_KNOWN_ISSUE` it fails if the bug does not show, so it must show for every seed.
The simulated ones ran with 25 other seeds, and two depended on the seed: they showed in 15 of 25 and in 37 of 50 runs. Both were rewritten, and show in 25 of 25.

Storing a failing seed's plan and changing only the network's seed does not keep a rare bug: five seeds with stalls and skipped units each showed theirs in none of five
other runs, while three shortages kept theirs in 3 to 5. The skipped units of one seed were reduced to six faults. The bug needs the last holder to return in a window of about
120 ms, which 2 of 12 seeds nearly or wholly lack, so the test varies both. The same reduction of a stall after two power losses showed nothing in 180 runs, and has no test.
