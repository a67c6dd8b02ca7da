#pragma once

// Keeps a channel's output within its leader's zone. `edges` are the usable edges in the channel's order.

#include "adapters/directory/directory.h"

namespace tracksplit {

/// Moves the first edge of the preferred leader's zone to the front, and the first edge of another zone
/// behind it, so that the loss of one zone leaves one of the two.
void promote_entry_edges(const Directory& directory, const std::string& channel_name,
                         std::vector<NodeId>& edges);

/// Whether this node is the first edge in the zone of one of the channel's replicas. It then needs no relay,
/// also after the leadership has moved to another zone.
bool is_entry_edge(const Directory& directory, const std::string& channel_name,
                   const std::vector<NodeId>& edges);

}  // namespace tracksplit
