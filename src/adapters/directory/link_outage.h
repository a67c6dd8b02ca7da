#pragma once

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"

namespace tracksplit {

/// Whether the coordinator hears from `node`, so that a link to it should work.
inline bool is_node_running(const Directory& directory, NodeId node) {
  const NodeEntry* entry = directory.find_node(node);
  return entry != nullptr && entry->state < NodeState::down;
}

/// Measures for how long a dialed link to a running node has not worked, be it silent, refused or never
/// connected.
class LinkOutage {
 public:
  /// Call it periodically, with the observed time.
  void observe_link(const Link& link, const Directory& directory, Instant now) {
    if (link.is_up_both_ways() || !is_node_running(directory, link.get_peer())) {
      start_time_.reset();
    } else if (!start_time_) {
      start_time_ = now;
    }
  }

  bool is_active() const { return start_time_.has_value(); }
  bool has_lasted(Duration duration, Instant now) const {
    return start_time_ && now - *start_time_ >= duration;
  }

 private:
  std::optional<Instant> start_time_;
};

}  // namespace tracksplit
