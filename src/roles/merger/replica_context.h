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
};

}  // namespace tracksplit
