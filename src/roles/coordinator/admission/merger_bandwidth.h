#pragma once

// New channels and optional moves get only a share of a merger's bandwidth. The rest is for repairs,
// takeovers and backlogs.

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns the name of the bandwidth whose share `merger` would exceed with a replica of `demand`, or null.
const char* find_exhausted_share(const ClusterState& state, const NodeEntry& merger,
                                 const ReplicaDemand& demand);

/// Returns by how many percent of its bandwidth the disk of `merger` would exceed the share with one more
/// replica of its mean size. The estimate need not be confirmed.
int64_t compute_excess_disk_percent(const NodeStatus& merger);

/// Returns how many starts the disk of `merger` can take before its reports show their load.
int64_t compute_disk_start_window(const NodeStatus& merger);

}  // namespace tracksplit
