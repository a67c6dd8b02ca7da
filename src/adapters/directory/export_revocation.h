#pragma once

#include <algorithm>

#include "adapters/directory/directory.h"

namespace tracksplit {

/// True if an edge without a coordinator has learned from the mergers that one is active, has ended the
/// edge's leases, and has another edge for them. Without any coordinator, nobody marks the edge as down.
inline bool are_export_leases_revoked(const Directory& directory) {
  const NodeEntry* self = directory.find_node(directory.get_self_id());
  if (directory.is_coordinator_reachable() || (self != nullptr && self->state != NodeState::down))
    return false;
  return std::ranges::any_of(directory.get_nodes(), [](const auto& item) {
    return item.second.state == NodeState::up && item.second.max_export_count != 0;
  });
}

}  // namespace tracksplit
