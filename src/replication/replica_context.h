#pragma once

#include "replication/peer_table.h"
#include "storage/log_store.h"

namespace tracksplit {

/// What all replicas of one node share.
struct ReplicaContext {
  Runtime& runtime;
  LogStore& store;
  PeerTable& peers;
  NodeId self = NodeId::none;
  bool is_draining = false;
};

}  // namespace tracksplit
