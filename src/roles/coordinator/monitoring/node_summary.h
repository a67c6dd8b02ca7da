#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/peer/resource_messages.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

inline constexpr std::array<std::string_view, 4> node_state_names{"up", "draining", "down", "lost"};

/// Returns the object Node of openapi.json for each node that passes `is_selected`.
nlohmann::json describe_nodes(const ClusterState& state,
                              const std::function<bool(const NodeEntry&)>& is_selected);
/// Returns the page that `query` selects, and describes only its nodes.
nlohmann::json list_nodes(const ClusterState& state, const ListQuery& query);

}  // namespace tracksplit
