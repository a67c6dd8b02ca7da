#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Derives NodeStatus::unreachable_mergers and is_partitioned from the mergers' load reports. Call it after
/// NodeStatus::is_suspected has been updated.
void update_connectivity(ClusterState& state);

/// Whether `merger` has run for long enough that its broken links are known.
bool has_known_links(const ClusterState& state, NodeId merger);

/// Whether a link between `merger` and one of `members` is known not to work.
bool has_broken_link(const ClusterState& state, NodeId merger, std::span<const NodeId> members);

/// The same for any two of `members`.
bool has_broken_link(const ClusterState& state, std::span<const NodeId> members);

/// Whether two or more of `voters` run, but no two of those reach each other.
bool is_quorum_partitioned(const ClusterState& state, std::span<const NodeId> voters);

/// Whether `merger` is likely to fail as a leader for lack of links.
inline bool is_poorly_connected(const ClusterState& state, NodeId merger) {
  const NodeStatus& status = state.get_status(merger);
  return status.is_partitioned || status.load.is_cut_off;
}

}  // namespace tracksplit
