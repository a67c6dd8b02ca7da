#pragma once

// Decides when work leaves a node that runs, but lacks a resource.

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Sets NodeStatus::ineligibility_reason after a load report of `merger`. The ReplicaMover moves the work.
void update_eligibility(ClusterState& state, const NodeEntry& merger);

/// Assigns the lower half of the delayed channels of `ingest`, if it is overloaded, to ingests that have
/// spare capacity.
std::vector<MovePublisher> plan_publisher_moves(ClusterState& state, NodeId ingest);

}  // namespace tracksplit
