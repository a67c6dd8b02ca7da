#pragma once

#include "adapters/directory/leader_tracker.h"

namespace tracksplit {

/// The holders of a log that a feed asks in turn, each from where the one before has ended. Times are
/// observed times.
class HolderSequence {
 public:
  HolderSequence(std::vector<NodeId> holders, Instant now) : holders_(std::move(holders)), start_time_(now) {}

  /// Returns the link to the current holder, or null while it connects. Skips those that are down.
  Link* find_link(LeaderTracker& leaders, const Directory& directory, Instant now) {
    for (; !is_exhausted(); advance_holder(now)) {
      const NodeEntry* node = directory.find_node(holders_[index_]);
      if (node == nullptr || node->state == NodeState::lost) continue;
      if (node->state != NodeState::down) {
        Link* link = leaders.dial_merger(node->id);
        if (link->is_up()) return link;
        if (get_holder_age(now) < default_timing.silence_timeout) break;
      }
      has_unreachable_holder_ = true;
    }
    return nullptr;
  }

  void advance_holder(Instant now) {
    ++index_;
    start_time_ = now;
  }
  bool is_exhausted() const { return index_ >= holders_.size(); }
  /// find_link has skipped one that is not lost.
  bool has_unreachable_holder() const { return has_unreachable_holder_; }
  /// The time since the previous holder has ended.
  Duration get_holder_age(Instant now) const { return now - start_time_; }

 private:
  std::vector<NodeId> holders_;
  size_t index_ = 0;
  Instant start_time_;
  bool has_unreachable_holder_ = false;
};

}  // namespace tracksplit
