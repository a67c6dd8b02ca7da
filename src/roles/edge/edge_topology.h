#pragma once

#include "adapters/directory/directory.h"
#include "roles/edge/edge_options.h"

namespace tracksplit {

/// Of the other edges that a browser learns, for a failover.
inline constexpr size_t max_listed_edge_count = 8;

/// Arranges the edges in one tree per channel name, from the directory alone. Rendezvous hashing ranks them;
/// rank r has the children r * fanout + 1 to r * fanout + fanout. Viewers enter at the root and overflow to
/// children, and bundles follow the same tree. A parent always has a higher score than its child, so edges
/// with different directory views cannot form a cycle.
class EdgeTopology {
 public:
  EdgeTopology(Runtime& runtime, const Directory& directory, const EdgeOptions& options)
      : runtime_(runtime), directory_(directory), options_(options) {}

  void handle_node_change() {
    edges_.reset();
    http_addresses_.reset();
  }

  /// False while there are so few edges that each subscribes to the mergers itself.
  bool has_trees() {
    const size_t count = get_edges().size();
    return count + avoided_count_ > options_.max_direct_edge_count;
  }
  /// Those that are up and not avoided.
  size_t count_edges() { return get_edges().size(); }
  bool has_down_edge() const;
  /// Rank 0 is the root, and rank 1 replaces it when it is marked down. Null if this edge has that rank or a
  /// lower one, or if there are no trees.
  const NodeEntry* find_ranked_edge(const std::string& channel_name, size_t rank);
  const NodeEntry* find_parent(const std::string& channel_name);
  /// These choose at random, and return null if there is none.
  const NodeEntry* choose_child(const std::string& channel_name);
  const NodeEntry* choose_other_edge();
  /// Returns where a viewer should go instead while this edge is avoided, and null otherwise.
  const NodeEntry* find_substitute(const std::string& channel_name);
  /// Returns the HTTP addresses of up to `max_count` other edges, starting at a random one.
  std::vector<std::string> choose_http_addresses(size_t max_count);

 private:
  /// The order for viewers depends on where the channel's leader is. That for bundles must not, because it
  /// rules out cycles.
  enum class Order : uint8_t { viewers, bundles };
  struct Ranking {
    std::vector<NodeId> edges;
    /// The size of `edges` if this edge is not up in the directory.
    size_t own_rank = 0;
  };

  /// The edges that are up and not avoided, in id order.
  const std::vector<NodeId>& get_edges();
  Ranking rank_edges(const std::string& channel_name, Order order);

  Runtime& runtime_;
  const Directory& directory_;
  const EdgeOptions& options_;
  std::optional<std::vector<NodeId>> edges_;
  size_t avoided_count_ = 0;
  /// Of the other edges that are up and serve browsers.
  std::optional<std::vector<std::string>> http_addresses_;
};

}  // namespace tracksplit
