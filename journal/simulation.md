# Deterministic simulation

**Problem.** Faults in real processes take seconds each and never repeat exactly, while the dangerous bugs need
three or four of them within milliseconds.

**Choice.** Simulate below the roles, at `Runtime`, `LogStore`, `WorkExecutor` and `MetadataStore`, so that link
handling, routing and the clients run too. Six of the ten bugs below were outside the replication code. Each seed
is a forked process, so an assertion or a crash is one failed seed; system time is 15% of the total. Only
this design was built.

## Result

Seeds 1 to 100,000 pass at commit 3282886: 8 minutes with 12 jobs on a shared machine, 37 ms of CPU per seed.

| Simulated time | Faults | Channels | Terms | Acknowledged units | Bundles checked |
| --- | --- | --- | --- | --- | --- |
| 209 hours | 1,709,831 | 175,564 | 508,066 | 52,007,279 | 69,694,921 |

An earlier commit also passed 1,000 seeds under ASan and UBSan. The rarest bug so far appeared once in over 70,000
seeds, so 100,000 is not saturation, and the 300 of the test suite catch only gross mistakes.

With the stricter checks of several lost disks, 61,999 of seeds 1 to 62,000 passed at the commit "Let a demoted voter elect
a candidate with the joint membership". **Open:** in seed 47428 all three disks of a channel fail, two wiped and one rolled
back. The last replica waits for a former member that has deleted its own, so the old incarnation never ends and its pinned
viewers wait. The publisher continues on a new one. The check still reports it.

## Bugs that it found

The frequencies are those of the sweep that found each.

| Bug | Effect | Seeds | Fix |
| --- | --- | --- | --- |
| A replica with a stale membership saw its old peers lost, and led alone beside the real group | Acknowledged units lost; two leaders in a term | 2 in 4,000 | Without a majority, every node that the directory lists must answer and vote |
| A merger that was removed and added again answered recovery with an empty log under its old id | With one lagging and one rolled-back peer, acknowledged units lost | 1 in 70,000 | A lost or re-created member makes recovery ask the directory's nodes too |
| A deposed leader offered an uncommitted join point | A viewer started on a delta frame | 1 in 16,000 | Join points come from committed entries, and the edge checks the flag |
| A deposed leader answered a resumed input from its old commit index | The publisher failed with a sequence gap | 1 in 70,000 | The answer waits for a new entry to commit |
| A deposed leader took a session that it had never seen for a replaced one | The publisher stopped | 2 in 16,000 | It answers `unavailable` |
| A delayed `OpenInput` displaced the live stream of its own session | The publisher stopped | 1 in 4,000 | The displaced stream opens again |
| An edge moved viewers to an incarnation that admission then withdrew | Viewers stopped | 1 in 6,000 | Viewers wait until it is live |
| The survivor of a lost majority reused a term | Edges ignored it; epochs repeated | 9 in 6,000 | Survivors skip 1,024 terms |
| Survivors repaired their group | The publisher was told that its channel had ended | 4 in 6,000 | They keep the membership |
| The coordinator ignored the end in a channel's first report | The name stayed blocked | 1 in 70,000 | It handles both at once |

Both data losses came from what surrounds the restart rule: nodes declared lost, and replicas deleted and created
again. Three bugs were replies that a leader gave from its own state without proving that it still led.

## Where the checks were wrong

- The isolation check called an output a bystander although the failed processor was the target of a planned move
  that had already taken work. It now counts offers, not only grants.
- A viewer that waited for an expired channel counted as stalled.
- A request delayed on a closed connection can open an incarnation after its stream has ended (3 in 100,000).
  Viewers follow it and wait for the merger's 60 s publisher timeout, which the 20 s limit did not allow for. The
  limit was first extended in that case. Now an incarnation without a unit ends after 5 s, and the extension is gone.
  The coordinator cannot refuse such a request instead: it looks like the retry of a publisher whose new incarnation
  ended before it was accepted.
- When several disks are wiped, viewers may already hold a part of the log that no survivor has. They then saw
  holes, repeated units, falling epochs and timestamps, and once a frame paired with audio 67 ms away. Those runs
  first dropped eight checks altogether. With only the differing bundles and the lost units excused, 6 of about 1,000
  failed, so the exemption now covers only an incarnation that really lost a committed entry. They never wipe the last
  copy of a log: that ends the publisher with `channel_ended`, and it does not start a new incarnation by itself.
- Adding rollbacks to those runs stopped the publisher with `sequence_gap` in 5 of about 500: the log had lost
  acknowledged units with both disks. The publisher now continues on a new incarnation. Anywhere else that error is
  still a violation.

## Planted bugs

| Bug | Failed seeds of 1,000 | Reported as |
| --- | --- | --- |
| No epoch check | 141 | `wrong_content` |
| Acknowledgement before sync | 789 | `under_replicated_ack`, `uncommitted_output` |
| Release before commit | 854 | `uncommitted_output` |
| Vote from a rolled-back disk | 13 | `publisher_failed` (8), `divergent_log`, `missing_unit`, `stale_epoch`, an abnormal exit |

The first version of the epoch bug only tripped the merger's own assertion, which proved nothing about the
checker. The patch now also labels the stale result with the current epoch, so only recomputing the payload finds
it. Patched copies of source files keep switches out of production code; the price is that a patch must follow
the line that it changes.
