#pragma once

#include "simulation/cluster/run_plan.h"

namespace tracksplit {

/// Returns a run with the cluster, channels, stages and faults of the benchmark scenario at `path`. Each
/// channel stands for `scale` channels: it takes their CPU time and their share of a disk. Throws
/// ConfigError.
RunPlan read_scenario_plan(const std::string& path, uint64_t seed, uint32_t scale);

}  // namespace tracksplit
