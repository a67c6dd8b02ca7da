#include "roles/coordinator/placement/merger_shortlist.h"

#include <ranges>

#include "roles/coordinator/placement/placement.h"

namespace tracksplit {
namespace {

/// Of each zone.
constexpr size_t lightest_merger_count = 3;
constexpr size_t neighbor_count = 4;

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

std::vector<NodeId> MergerShortlist::list_neighbors(NodeId node, const std::string& zone,
                                                    size_t count) const {
  return state_.get_layout().list_nearest(*state_.get_view().find_node(node), Role::merger, zone, count);
}

NodeId MergerShortlist::find_leader_next_to(NodeId ingest) const {
  const NodeEntry* node = state_.get_view().find_node(ingest);
  if (node == nullptr) return NodeId::none;
  const ZoneLayout& layout = state_.get_layout();
  const size_t count = layout.get_nodes(Role::merger, node->zone).size() /
                       std::max<size_t>(layout.get_nodes(Role::ingest, node->zone).size(), 1);
  NodeId best = NodeId::none;
  for (const NodeId merger : list_neighbors(ingest, node->zone, count + 2)) {
    if (weights_.contains(merger) && is_next_to_ingest(state_, *state_.get_view().find_node(merger), *node) &&
        (best == NodeId::none || weights_.at(merger) < weights_.at(best)))
      best = merger;
  }
  return best;
}

std::optional<std::vector<NodeId>> MergerShortlist::choose_replicas(const ReplicaDemand& demand,
                                                                    NodeId ingest) const {
  std::vector<NodeId> mergers;
  // A leader's followers are preferably those with which it already shares channels, or its neighbors.
  const auto add_leader = [&](NodeId leader) {
    mergers.push_back(leader);
    for (const auto& [peer, channel_count] : state_.get_status(leader).usage.replica_peers)
      mergers.push_back(peer);
    for (const auto& [name, zone] : zones_)
      std::ranges::copy(list_neighbors(leader, name, neighbor_count), std::back_inserter(mergers));
  };
  for (const auto& [name, zone] : zones_) {
    if (zone.by_weight.empty()) continue;
    add_leader(zone.by_leader_weight.begin()->second);
    for (const auto& [weight, merger] : zone.by_weight | std::views::take(lightest_merger_count))
      mergers.push_back(merger);
  }
  if (const NodeId leader = find_leader_next_to(ingest); leader != NodeId::none) add_leader(leader);
  std::erase_if(mergers, [this](NodeId merger) { return !weights_.contains(merger); });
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
