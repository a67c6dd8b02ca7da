#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// The untroubled mergers of each zone, ordered by their load. With it, placing a channel examines a few
/// dozen mergers however many there are.
class MergerShortlist {
 public:
  /// No node may be removed from `state` while this is in use.
  explicit MergerShortlist(const ClusterState& state);

  /// Returns nothing unless the shortlist has a placement that starts at once and spans the most zones.
  std::optional<std::vector<NodeId>> choose_replicas(const ReplicaDemand& demand, NodeId ingest) const;
  /// The usage of `merger` has changed.
  void update_merger(NodeId merger);

 private:
  /// The leader weight and the total weight under which a merger is ranked.
  using Weights = std::pair<int64_t, int64_t>;

  struct Zone {
    std::set<std::pair<Weights, NodeId>> by_leader_weight;
    std::set<std::pair<int64_t, NodeId>> by_weight;
  };

  std::vector<NodeId> list_neighbors(NodeId node, const std::string& zone, size_t count) const;
  /// Returns the untroubled merger next to `ingest` that leads least, or none.
  NodeId find_leader_next_to(NodeId ingest) const;

  const ClusterState& state_;
  std::map<std::string, Zone> zones_;
  std::map<NodeId, Weights> weights_;
};

}  // namespace tracksplit
