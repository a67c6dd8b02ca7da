#pragma once

#include <map>

#include "config/config_table.h"
#include "coordinator/cluster_policy.h"
#include "edge/edge_options.h"
#include "net/event_loop.h"
#include "net/link_pool.h"
#include "storage/write_ahead_log_options.h"

namespace tracksplit {

/// The cluster configuration; docs/configuration.md describes its keys. All nodes can share one file, and
/// each validates all of it. What differs between nodes of a role is on the command line.
struct Config {
  ClusterPolicy policy;
  EdgeOptions edge;
  LinkOptions links;
  std::map<Role, EventLoopOptions> event_loops;
  WriteAheadLogOptions storage;
};

/// Throws ConfigError.
Config read_config(const ConfigTable& root);

}  // namespace tracksplit
