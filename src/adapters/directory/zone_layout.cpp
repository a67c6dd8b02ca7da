#include "adapters/directory/zone_layout.h"

#include <cmath>
#include <set>

#include "adapters/directory/export_node.h"
#include "base/core/hash.h"

namespace tracksplit {
namespace {

/// A zone whose share of a role is less than this part of its share of the mergers would overload that role.
constexpr double min_share_ratio = 0.7;
constexpr size_t max_direct_subscriber_count = 8;

}  // namespace

ZoneLayout::ZoneLayout(const std::map<NodeId, NodeEntry>& nodes) {
  std::set<std::string_view> edge_zones;
  for (const auto& [id, node] : nodes) {
    if (is_usable(node)) rings_[node.role][node.zone].push_back(id);
    if (node.role != Role::edge || node.state == NodeState::lost || node.is_drained || only_exports(node))
      continue;
    ++edge_count_;
    edge_zones.insert(node.zone);
  }
  edge_zone_count_ = edge_zones.size();
}

bool ZoneLayout::is_usable(const NodeEntry& node) {
  return node.state == NodeState::up && !node.is_avoided && !only_exports(node);
}

const ZoneLayout::Rings& ZoneLayout::get_rings(Role role) const {
  static const Rings no_rings;
  const auto found = rings_.find(role);
  return found == rings_.end() ? no_rings : found->second;
}

std::span<const NodeId> ZoneLayout::get_nodes(Role role, const std::string& zone) const {
  const Rings& rings = get_rings(role);
  const auto ring = rings.find(zone);
  return ring == rings.end() ? std::span<const NodeId>() : ring->second;
}

size_t ZoneLayout::count_nodes(Role role) const {
  size_t count = 0;
  for (const auto& [zone, ring] : get_rings(role)) count += ring.size();
  return count;
}

bool ZoneLayout::has_zone_share(Role role, const std::string& zone) const {
  return static_cast<double>(get_nodes(role, zone).size() * count_nodes(Role::merger)) >
         min_share_ratio * static_cast<double>(get_nodes(Role::merger, zone).size() * count_nodes(role));
}

bool ZoneLayout::needs_steering() const {
  return edge_count_ > max_direct_subscriber_count ||
         (edge_zone_count_ > 1 && edge_count_ >= 2 * edge_zone_count_);
}

double ZoneLayout::get_arc_length(const NodeEntry& node) const {
  return 1.0 / static_cast<double>(std::max<size_t>(get_nodes(node.role, node.zone).size(), 1));
}

double ZoneLayout::get_position(const NodeEntry& node, double offset) const {
  const std::span<const NodeId> ring = get_nodes(node.role, node.zone);
  const auto rank = static_cast<double>(std::ranges::lower_bound(ring, node.id) - ring.begin());
  return std::fmod((rank + offset) * get_arc_length(node), 1.0);
}

double ZoneLayout::compute_distance(const NodeEntry& left, const NodeEntry& right) const {
  const double distance = std::abs(get_position(left) - get_position(right));
  return std::min(distance, 1 - distance);
}

bool ZoneLayout::do_arcs_overlap(const NodeEntry& left, const NodeEntry& right) const {
  // Arcs that only touch must not overlap by a rounding error.
  constexpr double tolerance = 1e-9;
  return compute_distance(left, right) + tolerance < (get_arc_length(left) + get_arc_length(right)) / 2;
}

std::vector<NodeId> ZoneLayout::list_nearest(const NodeEntry& node, Role role, const std::string& zone,
                                             size_t count) const {
  const std::span<const NodeId> ring = get_nodes(role, zone);
  std::vector<NodeId> nodes(std::min(count, ring.size()));
  auto index = static_cast<size_t>(std::lround((get_position(node) + 1) * static_cast<double>(ring.size()) -
                                               static_cast<double>(nodes.size()) / 2));
  for (NodeId& id : nodes) id = ring[index++ % ring.size()];
  return nodes;
}

NodeId ZoneLayout::choose_neighbor(const NodeEntry& merger, Role role, ChannelId channel) const {
  if (!has_zone_share(role, merger.zone)) return NodeId::none;
  constexpr uint64_t step_count = 1024;
  const auto step = static_cast<double>(combine_keys(to_integer(channel), to_integer(role)) % step_count);
  const std::span<const NodeId> ring = get_nodes(role, merger.zone);
  const double position = get_position(merger, (step + 0.5) / step_count);
  return ring[static_cast<size_t>(position * static_cast<double>(ring.size()))];
}

}  // namespace tracksplit
