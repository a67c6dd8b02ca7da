#pragma once

#include <map>
#include <set>

#include "protocol/stored/cluster_event.h"

namespace tracksplit {

/// Bounds the rate of one type of event, so that a storm neither loads the store nor displaces the other
/// events. What it suppresses within a window is counted in summaries.
class EventLimiter {
 public:
  static constexpr Duration window_duration = 10s;
  static constexpr size_t max_event_count = 20;

  /// Returns false if the window already had an event with `key`, or is full. The summary of `key`, or else
  /// of `overflow_key`, then covers `event`.
  bool admit_event(const ClusterEvent& event, const std::string& key, Instant now,
                   const std::string& overflow_key = "") {
    if (keys_.empty()) window_end_ = now + window_duration;
    if (keys_.size() < max_event_count && keys_.insert(key).second) return true;
    const bool is_overflow = !keys_.contains(key);
    const auto [item, is_new] =
        summaries_.try_emplace({is_overflow, is_overflow ? overflow_key : key}, event);
    if (is_new) return false;
    ClusterEvent& summary = item->second;
    summary.count += event.count;
    if (summary.channel != event.channel) {
      summary.channel.clear();
      summary.incarnation = ChannelId::none;
    }
    return false;
  }

  /// Each summary is its first suppressed event with the count of all, and has a channel only if they share
  /// one.
  std::vector<ClusterEvent> list_summaries() const {
    std::vector<ClusterEvent> summaries;
    summaries.reserve(summaries_.size());
    for (const auto& [key, summary] : summaries_) summaries.push_back(summary);
    return summaries;
  }

  /// Empty until the window has ended.
  std::vector<ClusterEvent> take_summaries(Instant now) {
    if (now < window_end_) return {};
    std::vector<ClusterEvent> summaries = list_summaries();
    keys_.clear();
    summaries_.clear();
    return summaries;
  }

 private:
  std::set<std::string> keys_;
  Instant window_end_;
  /// By whether the window was full, and the key.
  std::map<std::pair<bool, std::string>, ClusterEvent> summaries_;
};

}  // namespace tracksplit
