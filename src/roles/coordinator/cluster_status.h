#pragma once

#include "adapters/status/status_document.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Adds what the active coordinator knows to its `status`: gauges, `pools`, `nodes` and `events`, and the
/// `channels` that `channel_selector` names (a name, or "*" for all).
void add_cluster_status(StatusDocument& status, const ClusterState& state,
                        const std::string& channel_selector);

}  // namespace tracksplit
