#include "roles/edge/edge_zones.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// A zone whose share of the edges is less than this part of its share of the mergers would overload them.
constexpr double min_edge_share_ratio = 0.7;

/// Returns the first of `edges` in the zone of `merger`, or none if that zone has too few.
NodeId find_entry_edge(const Directory& directory, NodeId merger, const std::vector<NodeId>& edges) {
  const NodeEntry* merger_entry = directory.find_node(merger);
  if (merger_entry == nullptr) return NodeId::none;
  const auto is_in_zone = [&](NodeId node) { return directory.find_node(node)->zone == merger_entry->zone; };
  size_t merger_count = 0;
  size_t zone_merger_count = 0;
  for (const auto& [id, node] : directory.get_nodes()) {
    if (node.role != Role::merger || node.state != NodeState::up) continue;
    ++merger_count;
    zone_merger_count += node.zone == merger_entry->zone ? 1 : 0;
  }
  const size_t zone_edge_count = std::ranges::count_if(edges, is_in_zone);
  const bool has_enough_edges = static_cast<double>(zone_edge_count * merger_count) >
                                min_edge_share_ratio * static_cast<double>(zone_merger_count * edges.size());
  return has_enough_edges ? *std::ranges::find_if(edges, is_in_zone) : NodeId::none;
}

}  // namespace

void promote_entry_edges(const Directory& directory, const std::string& channel_name,
                         std::vector<NodeId>& edges) {
  const ChannelEntry* channel = directory.find_channel_by_name(channel_name);
  if (channel == nullptr || channel->replicas.empty() || edges.size() < 2) return;
  const NodeId local_edge = find_entry_edge(directory, channel->replicas.front(), edges);
  const NodeId first = local_edge == NodeId::none ? edges.front() : local_edge;
  const auto remote_edge = std::ranges::find_if(edges, [&](NodeId edge) {
    return directory.find_node(edge)->zone != directory.find_node(first)->zone;
  });
  const NodeId second = remote_edge == edges.end() ? edges[1] : *remote_edge;
  std::iter_swap(edges.begin(), std::ranges::find(edges, first));
  std::iter_swap(edges.begin() + 1, std::ranges::find(edges, second));
}

bool is_entry_edge(const Directory& directory, const std::string& channel_name,
                   const std::vector<NodeId>& edges) {
  const ChannelEntry* channel = directory.find_channel_by_name(channel_name);
  return channel != nullptr && std::ranges::any_of(channel->replicas, [&](NodeId merger) {
           return find_entry_edge(directory, merger, edges) == directory.get_self_id();
         });
}

}  // namespace tracksplit
