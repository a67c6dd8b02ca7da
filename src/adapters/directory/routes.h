#pragma once

// A channel's name hashes to three mergers, which keep its entries as a *route*. Nodes that have no
// coordinator look the name up there.

#include <map>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

inline constexpr size_t route_holder_count = 3;
/// The names of one bucket share their holders, so a change of the mergers costs no pass over all names.
inline constexpr size_t route_bucket_count = 1024;

uint64_t hash_text(std::string_view text);
inline size_t get_route_bucket(std::string_view name) { return hash_text(name) % route_bucket_count; }

/// Rendezvous hashing over the mergers that are not lost.
class MergerRanking {
 public:
  explicit MergerRanking(const std::map<NodeId, NodeEntry>& nodes);

  /// Returns at most `count` mergers for `key`. The first route_holder_count are in different zones if
  /// possible.
  std::vector<NodeId> rank_mergers(uint64_t key, size_t count = route_holder_count) const;

  bool operator==(const MergerRanking&) const = default;

 private:
  /// By zone.
  std::map<std::string, std::vector<NodeId>> mergers_;
};

/// The holders of all routes, for one set of mergers. A bucket's are computed when they are first needed.
class RouteTable {
 public:
  explicit RouteTable(const std::map<NodeId, NodeEntry>& nodes = {}) : ranking_(nodes) {}

  const std::vector<NodeId>& get_holders(size_t bucket) const;
  bool has_route(NodeId merger, std::string_view name) const {
    return std::ranges::count(get_holders(get_route_bucket(name)), merger) != 0;
  }
  bool has_same_mergers(const RouteTable& other) const { return ranking_ == other.ranking_; }

 private:
  MergerRanking ranking_;
  mutable std::vector<std::vector<NodeId>> holders_{route_bucket_count};
};

}  // namespace tracksplit
