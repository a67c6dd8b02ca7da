#include "roles/coordinator/placement/entry_edges.h"

#include "base/core/hash.h"

namespace tracksplit {
namespace {

/// In each other zone, this many edges share the channels of a failed one.
constexpr size_t failover_edge_count = 5;

}  // namespace

std::vector<NodeId> choose_entry_edges(const ClusterState& state, ChannelId channel,
                                       const std::vector<NodeId>& replicas,
                                       const std::vector<NodeId>& current) {
  const ZoneLayout& layout = state.get_layout();
  const DirectoryView& view = state.get_view();
  if (!layout.needs_steering()) return {};
  const auto find_current_edge = [&](const auto& is_suitable) {
    const auto found = std::ranges::find_if(current, [&](NodeId id) {
      const NodeEntry* edge = view.find_node(id);
      return edge != nullptr && ZoneLayout::is_usable(*edge) && is_suitable(*edge);
    });
    return found == current.end() ? NodeId::none : *found;
  };
  const NodeEntry& leader = *view.find_node(replicas.front());
  NodeId first = find_current_edge([&](const NodeEntry& edge) { return edge.zone == leader.zone; });
  if (first == NodeId::none) first = layout.choose_neighbor(leader, Role::edge, channel);
  if (first == NodeId::none) return {};
  NodeId second = find_current_edge([&](const NodeEntry& edge) { return edge.zone != leader.zone; });
  for (const NodeId id : replicas) {
    const NodeEntry& merger = *view.find_node(id);
    if (second != NodeId::none || merger.zone == leader.zone ||
        !layout.has_zone_share(Role::edge, merger.zone))
      continue;
    const std::vector<NodeId> edges =
        layout.list_nearest(merger, Role::edge, merger.zone, failover_edge_count);
    second = edges[combine_keys(to_integer(channel), 0) % edges.size()];
  }
  return second == NodeId::none ? std::vector{first} : std::vector{first, second};
}

bool is_in_home_zone(const ClusterState& state, const ChannelEntry& channel, NodeId merger) {
  const DirectoryView& view = state.get_view();
  const NodeEntry* edge = channel.entry_edges.empty() ? nullptr : view.find_node(channel.entry_edges.front());
  const NodeEntry* node = view.find_node(merger);
  return edge != nullptr && node != nullptr && edge->zone == node->zone;
}

}  // namespace tracksplit
