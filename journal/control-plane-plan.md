# What remains of the control plane for 20,000 channels

Shows, stored pipelines and the constant cost of admission are built. None of the following is begun. Each step can land alone.

| Still grows | Where |
| --- | --- |
| Nodes x starts: each entry goes to every merger, ingest and edge, and each configuration to every ingest | `DirectoryPublisher::publish` |
| Nodes x channels: snapshots; and any change of a block clears the history of deltas | `DirectoryPublisher::add_subscriber`, `record_changes` |
| Mergers x channels: each merger writes the whole view | `CacheUpdater` |
| Channels per check, ten times a second | `ChannelLifecycle::check_timeouts`, `ReplicaMover::plan_moves`, `MoveBudget::update`, `TakeoverPlanner`, `DiskSpaceShedder`, `ChannelMonitor::compute_late_share` |
| Nodes per raised reservation, and per refusal for lack of mergers | `raise_reservation`, `StartBatch::choose_replicas` |
| Shows per failover: the new coordinator reads all records before it serves | `LeaderElection::load_contents` |

Part A, the removal of the restore mode, is [done](metadata-copies.md).

## B. Subscriptions

1. **Interest.** `WatchNames{added, removed}` from ingests and edges, repeated at each registration; `NameEntries{name, entries with configurations for ingests}` answers it, also for an unknown name. `Directory` gets `watch_name`, which returns a handle,
   and `is_name_known`. `OpenChannel` implies a watch. The publisher keeps a map from names to links, and sends a merger the entries that list it as a replica, a retiring holder or a voter of a generation. Nodes and blocks still go to all.
2. **Callers wait for the name.** Ingest: `channel_resolver.cpp`, `publisher_access.cpp` (`is_view_incomplete` becomes "the name is unknown"), `publisher_connection.cpp`, and `update_reservation` in `ingest_command.cpp`.
   Edge: `watch_resolution.cpp`, `feed_pool.cpp`, `generations.cpp`, `edge_zones.cpp`, the two scans in `edge.cpp`, and `is_retained` in `edge_command.cpp`. A cursor has only an id, but its request has the name too.
3. **Without coordinators.** The three mergers to which a name hashes keep its entry as a *route*. A node without a session sends them `WatchNames`, takes the highest (id, generation, placement version), and asks that entry's replicas for a newer one.
   After the set of mergers changes, the old holders keep a route until the new ones have confirmed it. `FetchView` then carries only nodes and blocks.
4. Only after A.3: stop sending other entries to mergers. Until then ingests and edges can already subscribe, because every merger can answer for any name.

Test: with all coordinators down, a restarted ingest takes a reconnect and a restarted edge a new viewer (`control_plane_loss`). In `simulate_scale`, the bytes per start are equal at 100 and 2,000 nodes.

## C. The periodic checks, and the proof

1. `ClusterState` keeps the ids by state and by merger. `check_timeouts` then visits only starting and ended channels, and the mover and the planner only those of troubled mergers, with a slice of the rest as `ChannelMonitor` has.
2. A standby keeps the store's contents current through an etcd watch, so that a failover reads nothing.
3. Drop `sync_commit_index` from the path of a reply, or keep two transactions in flight.
4. `tools/control_load`: fake nodes that speak the control protocol, as `ControlPlaneTest` does, against real coordinators with etcd and TLS. Targets: 20,000 channels on 2,000 nodes below one core, a failover within 2 s, and a stop at every edge within 1 s.
5. Charge the coordinator's CPU time in the simulator.

## Three engineers

| | First | Then | Owns |
| --- | --- | --- | --- |
| 1 | A.1, A.2 | A.4, with the migration in `tests/upgrade` | `coordinator/metadata`, `channels/access_control`, `active_coordinator` |
| 2 | B.1, B.2 | B.3, B.4 | `adapters/directory`, `directory_publisher`, the callers in ingest and edge |
| 3 | A.3, C.4 | C.1 to C.3, C.5 | The merger's entries, `cluster_state`, `placement`, `adapters/etcd`, the load tool |

Declare the messages of A.1, A.3 and B.1 in one commit first, because `directory.h` rebuilds nearly everything.
