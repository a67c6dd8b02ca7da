#pragma once

#include "channel/replication/peer_table.h"

namespace tracksplit {

/// What all ReplicaDrivers of one node share.
struct ReplicaContext {
  Runtime& runtime;
  LogStore& store;
  PeerTable& peers;
  ReplicaEnvironment environment;
};

}  // namespace tracksplit
