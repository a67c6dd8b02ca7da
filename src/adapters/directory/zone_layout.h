#pragma once

#include <map>
#include <span>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Arranges the usable nodes of each role and zone on a ring, in equal arcs and in id order. A channel uses
/// nodes at about the same position on each ring, so a node has few links, and its messages batch on them.
/// Positions shift as nodes come and go, so they guide new work only. See journal/zones.md.
class ZoneLayout {
 public:
  ZoneLayout() = default;
  explicit ZoneLayout(const std::map<NodeId, NodeEntry>& nodes);

  /// Up and not avoided. An edge that only records or pushes does not count.
  static bool is_usable(const NodeEntry& node);

  /// By zone.
  using Rings = std::map<std::string, std::vector<NodeId>>;
  const Rings& get_rings(Role role) const;
  std::span<const NodeId> get_nodes(Role role, const std::string& zone) const;
  /// The zone has enough nodes of `role` for its share of the mergers.
  bool has_zone_share(Role role, const std::string& zone) const;
  /// Of those that are not lost.
  size_t get_edge_count() const { return edge_count_; }
  /// Without steering, a leader would have too many subscribers, or several in another zone.
  bool needs_steering() const;

  /// From 0 to 1. `offset` selects a point of the node's arc.
  double get_position(const NodeEntry& node, double offset = 0.5) const;
  /// Between the centers of the two arcs, from 0 to 0.5.
  double compute_distance(const NodeEntry& left, const NodeEntry& right) const;
  bool do_arcs_overlap(const NodeEntry& left, const NodeEntry& right) const;
  /// Returns up to `count` consecutive nodes of a ring, around the position of `node`.
  std::vector<NodeId> list_nearest(const NodeEntry& node, Role role, const std::string& zone,
                                   size_t count) const;
  /// Returns a node of `role` in the zone of `merger` whose arc overlaps the merger's, or none without
  /// has_zone_share. Over many channels, all nodes of the zone are chosen equally often.
  NodeId choose_neighbor(const NodeEntry& merger, Role role, ChannelId channel) const;

 private:
  size_t count_nodes(Role role) const;
  double get_arc_length(const NodeEntry& node) const;

  std::map<Role, Rings> rings_;
  size_t edge_count_ = 0;
  size_t edge_zone_count_ = 0;
};

}  // namespace tracksplit
