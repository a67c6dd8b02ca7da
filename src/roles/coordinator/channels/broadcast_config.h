#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

struct IncarnationConfig {
  ChannelConfig config;
  /// Set unless the lanes are inherited. They are chosen again at admission, for the space that is free then.
  std::optional<ChannelConfig> unsplit_config;
};

/// Returns the configuration for the next incarnation of `request.name`. Only a new broadcast reads the
/// cluster's pipelines: a running one keeps its stored configuration, unless `request` differs in its
/// settings or adds a source. Throws std::invalid_argument.
IncarnationConfig make_incarnation_config(const ClusterState& state, ChannelRequest request,
                                          bool is_operator_request);

}  // namespace tracksplit
