# Arrival stamps

## Problem

A delay counts from a unit's arrival, but the log did not say when that was. Each replica observed arrivals in memory, and one that had restarted or joined inferred them from
checkpoints, unit durations, `ArrivalRecord`s and the other replicas' bounds. The edge got a relative hold time, and subscribed again when it suspected that a hold time had been delayed on its way.
That was about 900 lines, 21 bug files, among them several early releases, and three known issues.

## Decision

The ingest stamps each unit, the stamp is logged, and the edge releases from it. [The architecture](../docs/internals/delays.md#arrival-times) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| How to compare clocks | Trust NTP within a limit; round-trip offsets; one-way bounds | One-way bounds. "Never early" needs only a lower bound on the ingest's clock, and each reading that arrives is one. A round trip would give a smaller error, but in both directions |
| Steps | Refuse a stepped node; ignore the wall clock; a new clock id | A new id. Old stamps stay valid on the old id's offset, so a step costs viewers nothing |
| A dead ingest's clock | Log its offset to each replica; translate stamps to one clock per log; relay readings | Relay them with votes and recoveries. A clock per log must never go back across leaders, which needs a term on every reading |
| Where to hide a stall | The ingest, as first planned; the leader, as before; the edge | The edge |
| Which clock reading | The loop's cached time; a fresh one | A fresh one. The cached time precedes a message that is read later in the iteration, which makes an offset too favorable |

**Why not smooth at the ingest.** A late unit looks the same after a stall and after a pause, until later units catch up or fail to. An ingest that decides at once releases the units after a
real pause early. One that waits delays their acknowledgements, by 4 s in the test of a congested link, and a backup takes over meanwhile. The edge holds every bundle for the delay anyway, so it
has the later ones for free. The log thus keeps true arrival times, and a delay also hides the failure of the ingest, whose successor knows nothing of the earlier pace.

## What failed

- **One arrival time per bundle.** It treated a source that always lags as stalled, whenever nearby bundles lacked that source. 7 of 360 seeds then had releases up to 344 ms early. Each source now keeps its own pace.
- **A fixed allowance of 0.1% for drift.** The simulator's clocks differ by up to 10%, and 3 of 300 seeds released units early after a few seconds without a reading. Each clock's drift is now measured too.
- **Recomputing the first cached bundle** reset it to its raw arrival after its predecessor had been evicted, which added 5 ms of jitter in the test of clock drift.

## Costs and limits

- A unit's log record grows by 29 bytes, and `InputUnit` by 17. That is 2.3 kB/s per replica at 80 units a second, or 0.3% of a channel of 2.5 Mbit/s with its results.
- Each ingest sends each linked merger two readings a second.
- A standing queue of over 2 s on a link makes the units of that time late by its length, because old measurements expire in order to follow drift.
- If both clocks of a machine stop, as in a frozen virtual machine, its stamps look older by that time until the offset has adapted, for up to 2 s.
- The simulator's check of early releases allowed 140 ms for the inference. It now allows 40 ms, the skew within a bundle.
