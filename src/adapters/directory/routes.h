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

}  // namespace tracksplit
