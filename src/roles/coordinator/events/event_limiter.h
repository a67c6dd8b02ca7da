#pragma once

#include <optional>
#include <set>

#include "protocol/stored/cluster_event.h"

namespace tracksplit {

/// Bounds the rate of one type of event, so that a storm neither loads the store nor displaces the other
/// events. What it suppresses within a window is counted in one summary.
class EventLimiter {
 public:
  static constexpr Duration window_duration = 10s;
  static constexpr size_t max_event_count = 20;

  /// Returns false if the window is full or already had an event with `key`; the summary then covers `event`.
  bool admit_event(const ClusterEvent& event, const std::string& key, Instant now) {
    if (keys_.empty()) window_end_ = now + window_duration;
    if (keys_.size() < max_event_count && keys_.insert(key).second) return true;
    if (summary_) {
      summary_->count += event.count;
    } else {
      summary_ = event;
    }
    return false;
  }

  /// Once the window has ended, returns its first suppressed event, with the count of all of them.
  std::optional<ClusterEvent> take_summary(Instant now) {
    if (now < window_end_) return std::nullopt;
    keys_.clear();
    return std::exchange(summary_, std::nullopt);
  }

 private:
  std::set<std::string> keys_;
  Instant window_end_;
  std::optional<ClusterEvent> summary_;
};

}  // namespace tracksplit
