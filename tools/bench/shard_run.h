#pragma once

#include "bench/run_driver.h"

namespace tracksplit::bench {

struct ShardRunOptions {
  RunOptions run;
  Shard shard;
  /// Peer addresses.
  std::vector<std::string> coordinators;
  /// A list that is empty is filled, and kept current, from the coordinators.
  Endpoints endpoints;
  /// Scenario time zero, since the Unix epoch on the clock of the ingest with the lowest address.
  Duration start_time{};
  /// See LoadContext.
  std::function<void(const Acknowledgement&)> on_acknowledgement;
};

/// Runs one shard of the plan's load against a cluster that is already running. It applies publisher faults
/// but no node faults. Shard 0 also collects the nodes' resource use.
RunRecord run_shard(const RunPlan& plan, const ShardRunOptions& options);

}  // namespace tracksplit::bench
