#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Sets NodeEntry::is_avoided for the nodes whose stutter is an outlier in their role, as far as the others
/// can take their work. Call it a few times per second.
/// A node becomes avoided only if `take_token` returns true.
void update_avoided_nodes(ClusterState& state, const std::function<bool()>& take_token);

}  // namespace tracksplit
