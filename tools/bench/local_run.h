#pragma once

#include <filesystem>

#include "bench/run_driver.h"

namespace tracksplit::bench {

struct LocalRunOptions {
  RunOptions run;
  /// The TOML configuration of all nodes.
  std::string node_config;
  /// Holds the nodes' data and logs, and is kept. Empty selects a temporary directory that is deleted.
  std::filesystem::path directory;
};

/// Starts a cluster on this machine, runs the plan's load and faults against it, and stops it. If the cluster
/// suspended or ended many channels, a control run with fewer follows.
RunRecord run_local_scenario(const RunPlan& plan, LocalRunOptions options);

}  // namespace tracksplit::bench
