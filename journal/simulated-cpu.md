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

The mergers' costs were then raised and the others' lowered. The comparison was not repeated.

With the first guess and one seed each, the code of 92903f1 ended shows in `repair_on_busy_disks`, `short_shortages` and
`starved_mergers`, and 25 and 26 of 30 in `capacity_loss` and `disk_capacity_loss`. The failures of the two ingest scenarios did not
appear. A scale of four also hid a failure of a repair that a scale of one and a real run both showed.
