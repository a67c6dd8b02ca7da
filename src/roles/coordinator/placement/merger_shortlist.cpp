#include "roles/coordinator/placement/merger_shortlist.h"

#include <ranges>

#include "roles/coordinator/placement/placement.h"

namespace tracksplit {
namespace {

/// Of each zone.
constexpr size_t lightest_merger_count = 3;

}  // namespace

MergerShortlist::MergerShortlist(const ClusterState& state) : state_(state) {
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role == Role::merger) update_merger(id);
  }
}

void MergerShortlist::update_merger(NodeId merger) {
  const NodeEntry& node = *state_.get_view().find_node(merger);
  if (!state_.is_available(merger)) return;
  Zone& zone = zones_[node.zone];
  if (const auto previous = weights_.extract(merger)) {
    zone.by_leader_weight.erase({previous.mapped(), merger});
    zone.by_weight.erase({previous.mapped().second, merger});
  }
  if (!is_untroubled(state_, node)) return;
  const MergerUsage& usage = state_.get_status(merger).usage;
  const Weights weights = weights_[merger] = {usage.leader_weight, usage.demand.weight};
  zone.by_leader_weight.emplace(weights, merger);
  zone.by_weight.emplace(usage.demand.weight, merger);
}

std::optional<std::vector<NodeId>> MergerShortlist::choose_replicas(const ReplicaDemand& demand,
                                                                    NodeId ingest) const {
  std::vector<NodeId> mergers;
  for (const auto& [name, zone] : zones_) {
    if (zone.by_weight.empty()) continue;
    // A leader's followers are preferably those with which it already shares channels.
    const NodeId leader = zone.by_leader_weight.begin()->second;
    mergers.push_back(leader);
    for (const auto& [peer, channel_count] : state_.get_status(leader).usage.replica_peers) {
      if (weights_.contains(peer)) mergers.push_back(peer);
    }
    for (const auto& [weight, merger] : zone.by_weight | std::views::take(lightest_merger_count))
      mergers.push_back(merger);
  }
  std::ranges::sort(mergers);
  mergers.erase(std::ranges::unique(mergers).begin(), mergers.end());
  auto placement = choose_replicas_among(state_, mergers, demand, ingest);
  auto* replicas = std::get_if<std::vector<NodeId>>(&placement);
  if (replicas == nullptr || replicas->size() < replication_factor) return std::nullopt;
  std::set<std::string_view> zones;
  for (const NodeId merger : *replicas) {
    const NodeEntry& node = *state_.get_view().find_node(merger);
    if (!is_untroubled(state_, node)) return std::nullopt;
    zones.insert(node.zone);
  }
  if (zones.size() < std::min(zones_.size(), replication_factor)) return std::nullopt;
  return std::move(*replicas);
}

}  // namespace tracksplit
