# New simulator seeds on 0.4.0

They ran on 6abb4e63. The only later change of the product is [the accepted range of cursors](bug-cursor-in-salvage-tail-is-refused.md).

| Profile | Seeds | Failures |
| --- | --- | --- |
| default | 20,000 from 3000001 | `skipped_unit`: 3001620 and 3006968 |
| `double_failures` | 2,000 from 3100001 | Stalls of up to 2.5 s: 3100392 and 3101082. A needless suspension: 3100865 |
| `sentences` | 2,000 from 3100001 | Stalls of up to 3.6 s: 3101127, 3101479 and 3101811 |
| `shortages_and_faults` | 2,000 from 3100001 | `skipped_unit`: 3101428, 3101575 and 3101826. Three refused cursors, since fixed |

In both default seeds, all three mergers of the log were away in overlapping faults, and the viewers moved to the successor within about a second after one returned.
The three other skips follow a lost quorum during a shortage. None of these failures was traced to its cause, and no fix was tried.

An earlier default seed, 1500864, reported `viewer_failed` after all three disks of a log were erased. The viewers' error was right, but the checker has no rule for that case.
