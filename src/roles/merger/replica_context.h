#pragma once

#include "adapters/links/node_clocks.h"
#include "roles/merger/live_load_meter.h"
#include "roles/merger/peer_table.h"
#include "roles/merger/replica_archive.h"

namespace tracksplit {

/// What all ReplicaDrivers of one node share.
struct ReplicaContext {
  Runtime& runtime;
  LogStore& store;
  PeerTable& peers;
  ReplicaEnvironment environment;
  LiveLoadMeter load_meter;
  NodeClocks clocks{runtime};
  ReplicaArchive archive{store};

  /// Call it before asking the WorkBudget, which has no clock of its own.
  void update_work_budget() {
    environment.work_budget.update_load(
        runtime.get_observed_time(),
        load_meter.measure_load(runtime, store.get_synced_ticket(), peers.get_network_delay()));
  }
};

}  // namespace tracksplit
