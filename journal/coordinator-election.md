# Electing the coordinator and batching its writes

## Problem

Only committed state may be published, a deposed coordinator must not commit, and a takeover should take about a
second. 2,000 channels must start within 10 s, and each needs two commits (`starting`, then `live`).

## Options

| Option | Result |
| --- | --- |
| An etcd lease and a watch | The shortest lease is 1 s, expires up to 0.5 s late, and is reset by etcd's own election. Each write would still need a fence. Not built |
| One key that every transaction compares and rewrites | Chosen. Renewal, fence and duplicate detection are one mechanism: a transaction whose reply is lost is resent, and the key's value tells whether it was applied. It costs five small writes a second |

One transaction is in flight at a time and takes everything that changed meanwhile, up to 512 entries, so a single
start waits for no batching timer. The coordinator's clock advances only when a commit succeeds, so its own pause
or partition cannot expire a node or a start.

## Measured

Real coordinators and etcd; 600 directory clients in one process, whose mergers report each start at once. The
32-core machine had a load average above 50.

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 600 registrations, ms | 247 | 214 | 197 |
| 2,000 starts, ms | 1440 | 1805 | 1530 |
| One start, median / maximum of 21, ms | 19 / 31 | 20 / 37 | 17 / 47 |
| SIGKILL of the active coordinator and etcd's leader until the next start, ms | 1849 | 1498 | 1691 |
| Idle CPU of the active coordinator, cores | 0.071 | 0.079 | 0.064 |

The takeover includes etcd's election, loading 2,622 entries and the reconnection of all 600 nodes.

## A lost quorum during a takeover

On 100 machines, a zone with the active coordinator was cut off while another merger was down. The 27 channels that had lost two replicas
stalled for up to 5.9 s, although a standby was elected after 0.9 s. Two waits followed it:

| Wait | Change |
| --- | --- |
| Nodes left the silent coordinator only after 1.5 s | They leave after 800 ms, when a standby replaces it anyway |
| For its first 3 s, the new coordinator took every absent merger for a running one, and refused successors | It trusts the absence once half of the mergers have registered |

A wrong guess costs a needless discontinuity and no unit, as at any other time. `double_failure_without_coordinator`, shortened to 17 s, had
gaps of 4,471, 4,303 and 4,197 ms with 195 to 603 violations. With both changes it has 1,506, 1,507 and 1,499 ms and none. Their separate
gains were not measured.
