# When to take a log over

## Problem

A double failure may cost 500 ms, but the control plane's heartbeats suspect a node only after 280 ms, and call it silent after 1.5 s. The fork therefore needed the ingest's opinion, a policy there, and
eleven exits in the coordinator. A takeover that comes too early is safe, but it copies a log's head to new voters, so it must not answer a congestion. [The manual](../docs/internals/control-plane.md#takeovers) has the rules.

## Decision

The ingest only reports the length of a stall, from 100 ms on. The coordinator then probes all mergers, so that it knows by 250 ms both who has failed and who can become a voter. It sends no probe otherwise.
In the control plane's simulation, 600 channels whose three mergers pause all have their generation within 270 ms, and a channel whose mergers are killed within 170 ms.

## What was wrong at first

| First version | What happened | Now |
| --- | --- | --- |
| A further generation chose its voters like the first | The voters of the failed one counted as survivors. Behind a broken link that nobody had reported yet, the same three failed twice: a gap of 3.2 s | The voters of a generation that failed for an unknown cause come last, and so do mergers that have just joined |
| The replica mover knew nothing of the probe | It restored a paused merger as the third voter, 200 ms after the takeover had replaced it | A failed probe is a suspicion |
| Congestion added only twice the reported network delay | On 597 nodes, the loss of one zone caused 111 takeovers for a slow majority and 30 for a lost one, 64 of them with a cut, although every channel kept two live replicas. Delays had a tail of 1 to 3 s | Congestion is a state that lasts for 10 s, of a merger or of the cluster. It allows no takeover for slowness, and silence then needs 850 ms. This has not run at that size again |
| A closed session proved a failure | A coordinator that woke from a pause planned 45 takeovers, because the nodes had left it | Closed sessions count only 1 s after its own pause |
| Slowness needed two mergers with unreserved capacity | In two of three runs of `audit.fleet`, channels stayed on two disks with syncs of 0.8 s, and were up to 3.4 s late. In the one with logs, the fast disks were fully reserved | Reservations do not count against leaving a slow disk. Nor does congestion if most voters' disks are slow |

The price is a gap of about 1.1 s when two mergers of a congested cluster really fall silent.

## Stored directories

The fork's eleven fields of `ChannelEntry` keep their indexes as `RetiredField`, whose values are discarded on reading. A second struct with a converter would have needed new versions of the etcd values and of the mergers' stored views.
An interrupted log is now simply a stopping or ended one, and a successor that had not started is withdrawn.
