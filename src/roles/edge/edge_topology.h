#pragma once

#include "adapters/directory/directory.h"
#include "adapters/directory/zone_layout.h"
#include "roles/edge/edge_options.h"

namespace tracksplit {

/// Of the other edges that a browser learns, for a failover.
inline constexpr size_t max_listed_edge_count = 8;

/// Arranges the edges in trees for each channel name, from the directory alone: one for each zone of a
/// replica or an entry edge, and one for all other zones. Each root reads from the leader, so the output
/// enters a zone once. An entry edge is the root of its tree, and rendezvous hashing ranks the others; rank r
/// has the children r * fanout + 1 to r * fanout + fanout. Viewers gather at the first entry edge, and
/// overflow to its children and to the other roots.
///
/// Edges with different directory views cannot form a cycle: a parent either has a higher hash score than its
/// child, or reads from the leader (Subscribe::requires_root).
class EdgeTopology {
 public:
  EdgeTopology(Runtime& runtime, const Directory& directory, const EdgeOptions& options)
      : runtime_(runtime), directory_(directory), options_(options) {}

  void handle_node_change() {
    edges_.reset();
    http_addresses_.reset();
  }

  /// False while there are so few edges that each subscribes to the mergers itself.
  bool has_trees();
  /// Those that are up and not avoided.
  size_t count_edges() { return get_edges().size(); }
  bool has_down_edge() const;
  /// Rank 0 is the first entry edge, and rank 1 replaces it when it is marked down. Null if this edge has
  /// that rank or a lower one, or if there are no trees.
  const NodeEntry* find_ranked_edge(const std::string& channel_name, size_t rank);
  /// Returns another entry edge, in another zone if possible, or null.
  const NodeEntry* find_failover_edge(const std::string& channel_name);
  const NodeEntry* find_parent(const std::string& channel_name);
  /// By the hash score.
  bool outranks_self(NodeId edge, const std::string& channel_name) const;
  /// These spread their choices evenly, and return null if there is none.
  const NodeEntry* choose_child(const std::string& channel_name);
  const NodeEntry* choose_other_edge();
  /// Counts through the edges below this one by rank, its own tree first, and wraps around.
  const NodeEntry* find_descendant(const std::string& channel_name, size_t index);
  /// Returns where a viewer should go instead while this edge is avoided, and null otherwise.
  const NodeEntry* find_substitute(const std::string& channel_name);
  /// Returns the HTTP addresses of up to `max_count` other edges, starting at a random one.
  std::vector<std::string> choose_http_addresses(size_t max_count);

 private:
  struct Tree {
    /// By rank. Empty if this edge is not usable.
    std::vector<NodeId> edges;
    size_t own_rank = 0;
    /// If this is the first entry edge.
    std::vector<std::vector<NodeId>> other_trees;
  };

  /// The edges that are up and not avoided, in id order.
  const std::vector<NodeId>& get_edges();
  /// Returns up to two. Hashing replaces those that the channel's entry lacks, or that are not usable.
  std::vector<NodeId> list_entry_edges(const std::string& channel_name);
  Tree build_own_tree(const std::string& channel_name);

  Runtime& runtime_;
  const Directory& directory_;
  const EdgeOptions& options_;
  std::optional<std::vector<NodeId>> edges_;
  uint64_t chosen_child_count_ = 0;
  /// Valid with `edges_`.
  ZoneLayout layout_;
  /// Of the other edges that are up and serve browsers.
  std::optional<std::vector<std::string>> http_addresses_;
};

}  // namespace tracksplit
