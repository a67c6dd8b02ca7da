# Sessions on permanent links to the coordinators

## Problem

With TLS, 215 of 597 nodes had registered after 100 s, and a failover lost 312 nodes. A node abandoned its connection after 150 to 600 ms and dialed the next coordinator, so the coordinators handshook with
peers that had left. A connection was also the unit of every protocol step: a redirect, a rejection, a silence and a failover each closed it.

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts with backoff | It ends the collapse, but a failover still costs one or two handshakes per node, at the moment when the new leader must renew its record |
| A spare connection to each standby, closed after use | A failover is free once. Rejections and silences still cost handshakes, and overload causes silences |
| Permanent links, and a session that is reset by a message | Chosen. It costs each standby five heartbeats a second per node, each way, and a cold start costs every coordinator one handshake per node |

A node follows the highest revision of the leader record, not the latest announcement. A leader that resumes from a long pause accepts its backlog of connections before it learns that it is deposed.

A node that missed updates gets a delta from the coordinator's recent history, so a stall of the leader costs no snapshots either.

## The leader record

Each transaction renews the record, so an iteration of 600 ms deposed the leader. Pacing registrations and starts bounds the usual iterations. For the rest, the store's thread writes the same value again when
the loop is 100 ms late. The holder's transactions therefore compare the value, which is unique, instead of the revision. The renewals end after 2 s, so that a stuck loop is still replaced.

## What failed

- At a cold start, the etcd members survey each other through the peer ports, behind the nodes' handshakes. Their timeout of 300 ms was the same fault again: with 1,000 nodes on a starved machine, no
  leader was elected in 30 s. It now doubles while no member votes.
- On one busy machine the kernel's automatic task groups distort the test. All nodes and coordinators share the weight of one group, and a coordinator beside a compiler logged nothing for 11 s.

## Results

On 200 machines with TLS, 597 nodes registered in 1.9 and 1.1 s (two runs). With the active coordinator paused under load, only the 16 replaced nodes were declared down. In the run that cut off a zone with
the active coordinator, exactly its 200 nodes were, against 370 before.

With 1,000 idle nodes on one machine, all registered in 2.3 s, but 2, 7 and 30 were declared down in three runs. Each join had shifted every merger's window of processors, whose handshakes and heartbeats were the suspected cause.
A merger now dials a window only once it has a replica. Three later runs, which include other changes too, declared only the killed node down.

With 600 simulated nodes, one admission costs about 1.5 ms of real CPU time, mostly in `choose_replicas`. A pass admitted up to 256, so it now stops at 64.
