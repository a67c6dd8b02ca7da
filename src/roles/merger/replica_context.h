#pragma once

#include "roles/merger/peer_table.h"

namespace tracksplit {

/// What all ReplicaDrivers of one node share.
struct ReplicaContext {
  Runtime& runtime;
  LogStore& store;
  PeerTable& peers;
  ReplicaEnvironment environment;
};

}  // namespace tracksplit
