# Elections on suspicion

## Problem

Followers waited for 250 ms of silence before they campaigned, which alone exceeds a gap of 200 ms. Lowering that timeout would
also move leases and clients on every false alarm.

## Decision

A follower asks for pre-votes when its leader is suspected. A pre-vote changes nothing unless a second voter has lost the leader
too, so one follower's false alarm costs four small messages per 20 ms. Three details keep the rest cheap:

- Both links to the leader must be quiet. The one that carries only heartbeats goes quiet after a stall of 20 ms.
- A follower whose own disk is behind does not hedge, because its election would take longer than the stall.
- Followers suspect a few milliseconds apart, so the first request is refused. The better candidate asks again when it sees the
  other's request, and does not wait for its timer.

A leader that could send but not receive kept its followers quiet for 1.25 s. It now marks its appends when it hears no quorum.
Votes without a disk sync were considered for planned moves and dropped: a power loss would roll back several voters at once.

| Simulated leader, one channel | Longest gap, ms |
| --- | --- |
| No fault; planned move; killed | 34 |
| Silent | 91 |
| Can only send | 113 |

These include leases that outlive their leader. With hedged elections alone, `merger_failover` had gaps of 276 ms for the pause
and 481 ms for the partition, at machine load 55.
With both, its longest gap was 147 ms at load 35.

## An overtaken candidate

When `stuttering_nodes` began to pause a merger, some runs had a gap of 240 to 320 ms. Both followers suspected the leader, and one won the
pre-vote. The leader then woke, and its next append reached the other follower before the vote request. That request deposed the leader, but
the candidate's log was now behind both others. Nobody campaigned again for 150 to 225 ms.

A replica that refuses a vote in a new term because its log is ahead now campaigns after 20 to 30 ms. `overtaken_candidate.txt` replays the race.
On eight busy cores, 4 of 17 runs had a gap over 200 ms before (239, 295, 305 and 317), and none of 8 afterwards (131 to 170).
