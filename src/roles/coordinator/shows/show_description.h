#pragma once

#include "protocol/peer/resource_messages.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/shows/show.h"

namespace tracksplit {

/// Returns the object Show of openapi.json.
nlohmann::json describe_show(const ClusterState& state, const std::string& name, const Show& show);
/// Prefers the channel's entry edge, which already receives it. Returns the empty string unless the channel
/// is live with H.264, and an edge serves HTTP.
std::string find_thumbnail_url(const ClusterState& state, const ChannelEntry& channel);
/// Returns a page of the shows, without their parameters and URLs. Throws std::invalid_argument.
nlohmann::json list_shows(const ClusterState& state, const ListQuery& query);

}  // namespace tracksplit
