#pragma once

#include "simulation/cluster/cluster_run.h"

namespace tracksplit {

/// Prefixes every log line with the simulated time and host until it is destroyed, and logs the structural
/// entries that reach a disk. With `logs_frames` it also logs every frame that a host reads.
class ReplayLog {
 public:
  ReplayLog(Simulation& simulation, SimulatedCluster& cluster, bool logs_frames);
  ~ReplayLog();
};

/// Logs the status of every running node. It advances the simulation.
void log_node_statuses(ClusterRun& run);

}  // namespace tracksplit
