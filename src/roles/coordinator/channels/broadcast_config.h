#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns the configuration for a new broadcast of `request.name`, with the settings of `channel create` and
/// without lanes. The directory keeps it, so a running broadcast never reads the cluster's pipelines again.
/// Throws std::invalid_argument.
ChannelConfig make_broadcast_config(const ClusterState& state, ChannelRequest request,
                                    bool is_operator_request);

}  // namespace tracksplit
