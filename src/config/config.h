#pragma once

#include "config/config_table.h"
#include "net/link_pool.h"

namespace tracksplit {

/// The cluster configuration; docs/configuration.md describes its keys. All nodes can share one file, and
/// each validates all of it. What differs between nodes of a role is on the command line.
struct Config {
  LinkOptions links;
};

/// Throws ConfigError.
Config read_config(const ConfigTable& root);

}  // namespace tracksplit
