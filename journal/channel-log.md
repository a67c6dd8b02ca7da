# The channel log

**Problem.** An acknowledgement must mean two synced disks, all viewers must see one history, and a failed leader may
cost a few hundred milliseconds.

## An existing log or our own

| Option | Finding |
| --- | --- |
| NATS JetStream | Stalls for seconds when a leader fails, and holds 11 synced channels per core at an ack p99 of 700 ms ([measured](jetstream.md)) |
| Debian's libraft 0.15 | Judged from its interface, not run. One group per `struct raft`, each with its own heartbeats and storage callbacks; no hook for withholding a vote after a restart; entries are owned buffers, so payloads are copied |
| Our own Raft | About 1,200 lines. Chosen: the restart rule, shared heartbeats and zero-copy entries all change the core |

## One group per channel or per merger triple

A group per triple makes one election serve hundreds of channels, but retention, moves and the end of a stream all
become per-channel operations inside a shared log. We kept one group per channel and removed its usual cost instead:
liveness comes from the link between two nodes, so a channel sends a heartbeat only when idle. In the merger's profile
under `steady`, the per-group functions (`Replica`, `Replicator`, `ReplicaLog::flush`, `get_synced_index`) are each
below 1% of samples, and wake-ups and page faults are over 20%. The profile does not point at the grouping, so the
per-triple variant was not built. With 2,000 small channels the commits of each group do matter, and
[batching them under load](merger-cpu.md) removes up to 80 of the 110 a second without sharing a log.

## Followers store, only the leader applies

Applying on all three replicas would triple the merge cost to save a replay at failover. A checkpoint every 32 bundles
holds only cursors, and names the first entry whose payloads are still needed. The same replay serves three purposes:
a new leader's state, a subscriber's catch-up, and old cursors from disk. So there is no bundle cache in the merger, and
a slow subscriber costs no memory: it drops back to replay.

## Joint membership

Single-server changes pass through four voters or two. With four, one dead node and one restart block the restart rule.
Joint membership keeps three voters on each side. Our first argument for the restart rule under it was wrong; see
[restart-rule.md](restart-rule.md).

## What the simulator found

- A replica with a stale membership whose old peers had all been replaced concluded that the majority was lost and led
  alone, beside the real group. Survivors now need every listed node that is not lost.
- A deposed leader offered edges a join point that was never committed.
- A delayed `OpenInput` from a closed link displaced the same session's live stream with a final error.

## What overload found

With the disk saturated, some channels got nothing for 25 s while others ran on: catch-up slots and the store's free
space went to channels in id order. The tick now starts at a random channel. Congested leaders also handed over to
equally congested followers; a follower now reports whether it can lead.

## Retention needs both clocks

Retention first counted in source time alone, which is the same on every replica and survives a restart. A backlog that
was output in one burst then expired 1.2 s after it was logged, under connected viewers. An entry now expires only when
the retention time has passed both in source time and on the replica's own clock. The cost: after a restart, a replica
keeps up to twice the retention.
