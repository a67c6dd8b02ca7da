# The fault scenarios, three runs each

Commit 6f9dbf3 on one 32-core machine with one disk. Three scenarios ran side by side, and builds ran beside the second
and third rounds, so the load average was 20 to 30.

| Scenario | Limits | Violations | Gap, ms | Recovery, ms | Fallback ratio | Added p50, ms | Bystander added p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `translation_failure` | **fail** / **fail** / **fail** | 0 / 0 / 0 | 313 / 451 / 399 | 340 / 353 / 459 | 0 / 0 / 0 | 6 / 9 / 12 | 41 / 29 / 76 |
| `rebalance` | pass / pass / pass | 0 / 0 / 0 | 368 / 438 / 368 | 336 / 426 / 388 | 0 / 0 / 0 | 7 / 11 / 14 | 32 / 102 / 52 |
| `planned_moves` | pass / pass / pass | 0 / 0 / 0 | 62 / 84 / 74 | 0 / 0 / 0 | 0 / 0 / 0 | 6 / 13 / 8 | 16 / 30 / 20 |
| `stale_worker` | pass / pass / pass | 0 / 0 / 0 | 479 / 494 / 509 | 447 / 446 / 462 | 0 / 0 / 0 | 7 / 10 / 16 | 18 / 49 / 43 |
| `constant_delay` | pass / pass / pass | 0 / 0 / 0 | 52 / 57 / 50 | 929 / 924 / 0 | 0 / 0 / 0 | 1 / 2 / 2 | 2 / 5 / 9 |
| `storage_faults` | pass / pass / pass | 0 / 0 / 0 | 231 / 276 / 224 | 177 / 198 / 213 | 0 / 0 / 0 | 5 / 8 / 11 | 53 / 59 / 71 |
| `total_power_loss` | pass / pass / pass | 0 / 0 / 0 | 1899 / 1791 / 1766 | - / - / - | 0 / 0 / 0 | 4 / 7 / 8 | - / - / - |
| `control_plane_loss` | pass / pass / pass | 0 / 0 / 0 | 420 / 279 / 458 | 162 / 181 / 171 | 0 / 0 / 0 | 5 / 8 / 10 | 24 / 44 / 59 |
| `overload` | pass / **fail** / pass | 0 / 0 / 0 | 192 / 985 / 195 | 175 / 202 / 179 | 0 / 0.0022 / 0 | 14 / 25 / 14 | 117 / 67 / 64 |

`translation_failure` missed its 20 ms bystander limit three times, and `overload` missed its median delay, gap and fallback
limits once. We suspected the neighbors, and ran both again as the only scenario, on 26 cores, with a later commit whose
servers were unchanged. A build and a simulator sweep on eight cores overlapped the first two `translation_failure` runs.

| Scenario | Limits | Violations | Gap, ms | Recovery, ms | Fallback ratio | Added p50, ms | Bystander added p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `translation_failure` | pass / **fail** / pass | 0 / 0 / 0 | 316 / 319 / 312 | 373 / 343 / 370 | 0 / 0 / 0 | 7 / 9 / 7 | 14 / 24 / 12 |
| `overload` | pass / pass / pass | 0 / 0 / 0 | 191 / 199 / 199 | 177 / 175 / 176 | 0 / 0 / 0 | 13 / 13 / 13 | 32 / 28 / 31 |

So these two limits hold only on a machine with idle cores, and `overload`'s median has 2 ms to spare: its admitted channels
start together, so their 5 ms frames queue on two cores.

## Earlier runs

- Commit 0ab83e3, each scenario alone on an 8-core virtual machine. No run had a violation. `planned_moves`,
  `stale_worker`, `constant_delay`, `storage_faults`, `total_power_loss` and `control_plane_loss` passed every run that
  we read (one to three each). `translation_failure` (bystander p99 28 and 29 ms), `rebalance` (gap 1,682 and 1,359 ms,
  0.12% fallback) and `overload` (median 25 to 40 ms) missed their limits: eight cores are too few.
- With a load average of 60 to 160 from builds, `cpu_bound`, `rebalance`, `constant_delay` and `control_plane_loss` each
  reported `late_resume`. One `rebalance` run, 39 s behind with 20 s of retention, also reported missing units. Viewers
  that far behind lose their cursor, but we did not establish that this explains every missing unit. CI therefore runs no
  build beside the scenarios, and `cpu_bound`, `overload` and `rebalance` alone. The others share the machine by their
  declared cores, which are 2.4 to 4.2 times their mean use; one at a time, all took 16 minutes.

## A shared disk in CTest

In one run, `slow_translation` and `small_disks` suspended channels 45 s after their start. The two other scenarios whose logs were read slowed at the same moment,
and the machine waited for its disk for a fifth of that minute. `merger_churn` ran beside them and allocates over 20 GB, so it now runs alone. That it caused
the stall is an inference; the host's disk may also have been slow.
