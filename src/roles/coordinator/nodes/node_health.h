#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Sets NodeEntry::is_avoided for the nodes whose stutter is an outlier in their role, as far as the others
/// can take their work. Call it a few times per second.
void update_avoided_nodes(ClusterState& state);

}  // namespace tracksplit
