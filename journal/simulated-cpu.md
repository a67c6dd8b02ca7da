# CPU time in the simulator

**Problem.** Overload could be tested only in single, noisy runs of real processes.

**Choice.** Each iteration, system call, message and KiB has a fixed cost, and a quota stops the process as the `starve` fault does.
Measuring the callbacks' real time would not be deterministic.

Cores of all nodes of a role, real at 92903f1 and simulated with the first guess of the costs, one run each:

| Channels | Mergers | Ingests | Edges |
| --- | --- | --- | --- |
| 4 | 0.29, 0.15 | 0.035, 0.018 | 0.022, 0.018 |
| 24 | 0.56, 0.43 | 0.067, 0.087 | 0.049, 0.087 |
| 96 | 1.26, 0.92 | 0.20, 0.21 | 0.17, 0.31 |

The mergers' costs were then raised and the others' lowered. A second comparison, with the median of three real runs of 14bd547 on an idle
machine:

| Channels | Mergers | Ingests | Edges |
| --- | --- | --- | --- |
| 4 | 0.18, 0.11 | 0.030, 0.012 | 0.022, 0.014 |
| 24 | 0.43, 0.35 | 0.083, 0.054 | 0.065, 0.069 |
| 96 | 1.19, 0.77 | 0.28, 0.15 | 0.23, 0.23 |

The costs of mergers were therefore multiplied by 1.4, and those of ingests by 1.8. For 24 channels that gives 0.49 and 0.098. The simulated
load signal also missed every stop between two iterations; it now counts late wake-ups as the event loop does.

With the first guess and one seed each, the code of 92903f1 ended shows in `repair_on_busy_disks`, `short_shortages` and
`starved_mergers`, and 25 and 26 of 30 in `capacity_loss` and `disk_capacity_loss`. The failures of the two ingest scenarios did not
appear. A scale of four also hid a failure of a repair that a scale of one and a real run both showed.

At a scale of one and before the multiplication, bc02601 failed `short_shortages`, `capacity_loss` and `disk_capacity_loss` as real runs do, and
passed `starved_mergers`. Four other scenarios exceeded the 300 s of a seed on a loaded machine.

## Seeded shortages

The profile `shortages` scales each message's cost by 32, so that a seed takes about a second. That also scales the heartbeats, so its
quotas add an idle node's measured use; without that, a quota could be less than an idle merger needs. The first suspension rule failed 16 of
48 seeds, and 132023c fails 43 of 300: 25 stalls, 16 needless suspensions and 2 late resumptions. The profile is therefore not in the
test suite. With other faults in addition and no limit on stalls, 1,000 seeds passed on 679e7c5 and 250 on 132023c.
