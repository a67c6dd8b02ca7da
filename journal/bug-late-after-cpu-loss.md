# Served channels are late after a sudden loss of CPU time (open)

- **Found by:** the scenario `capacity_loss`, and the simulator's `shortages`.
- **Cause:** the units that are in flight at the loss take over 1 s, and forwarded units cannot be recalled.
- **Tried,** on seeds 90001 to 90024 of the simulated `capacity_loss`. Each row includes those above it:

| Change for a merger that overruns | Seeds with over 2 s of delay | Worst first stall | Too few survivors |
| --- | --- | --- | --- |
| None | 12 | 3.1 s | 1 |
| Half as much in flight per channel | 11 | 2.7 s | 1 |
| Late channels are sent by rank | 10 | 3.0 s | 1 |
| A unit that is unforwarded after 1.3 s lowers the cutoff, except for the highest channel | 3 | 2.2 s | 2 |

None of these is merged. The deadline is the only one that pays, but it has not run on real processes, where an overrun can be noise.

Making no rebalancing move from a node that lacks throughput, and no move to a single receiver under a cutoff, changed the stalls in 400 seeds of `shortages` from 5 to 4.

- **Test:** `known_issue.simulated_shortages`, an expected failure.
