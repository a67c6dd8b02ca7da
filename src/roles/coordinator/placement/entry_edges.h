#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns ChannelEntry::entry_edges: an edge next to the leader, and one in another zone near its likely
/// successor. It keeps the usable ones among `current`, because they may have the viewers.
std::vector<NodeId> choose_entry_edges(const ClusterState& state, ChannelId channel,
                                       const std::vector<NodeId>& replicas,
                                       const std::vector<NodeId>& current);

/// Whether `merger` is in the zone of the channel's first entry edge.
bool is_in_home_zone(const ClusterState& state, const ChannelEntry& channel, NodeId merger);

}  // namespace tracksplit
