#pragma once

#include <cstdlib>

#include "simulation/cluster/run_plan.h"

namespace tracksplit {

/// Applies PAYLOAD_COPIES from the environment. With two copies, a partitioned third replica is an empty
/// standby; only with three does a takeover continue from its outdated log.
inline void apply_payload_copy_override(RunPlan& plan) {
  if (const char* count = std::getenv("PAYLOAD_COPIES"))
    plan.cluster.policy.payload_copy_count = std::stoi(count);
}

}  // namespace tracksplit
