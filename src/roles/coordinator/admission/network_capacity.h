#pragma once

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

class ClusterState;

/// Of a merger's bandwidth. Three mergers can then take over the replicas of a fourth.
inline constexpr int64_t admitted_share_percent = 70;

/// What the networks of all mergers together can carry. A rule for each merger alone would admit channels
/// until every link is full, and then no leadership could move and no failure be absorbed.
class NetworkCapacity {
 public:
  /// Call it a few times per second.
  void update(const ClusterState& state);

  /// The network of over a quarter of the mergers is busy, or was in the last few seconds.
  bool was_busy() const { return update_time_ < busy_end_time_; }
  /// Returns a merger whose link is or was nearly full if a start must wait, or else none. For a few seconds
  /// afterwards, starts are paced: all that have waited would otherwise pass in one lull.
  NodeId find_awaited_merger() const { return start_tokens_ < 1 ? awaited_merger_ : NodeId::none; }
  void count_start() { --start_tokens_; }
  /// The links have been nearly full for most of the last few seconds, so new channels are refused.
  bool is_exhausted() const { return is_exhausted_; }
  /// The share of a merger's bandwidth that new channels may reserve, in percent.
  int64_t get_admitted_percent() const { return admitted_percent_; }

 private:
  /// None unless starts are paced.
  NodeId awaited_merger_ = NodeId::none;
  Instant pacing_end_time_;
  double start_tokens_ = 0;
  Instant update_time_;
  Instant busy_end_time_;
  /// The smoothed delay on the links of half of the mergers.
  Duration common_delay_{};
  /// Grows while the links are nearly full, and shrinks otherwise.
  Duration busy_time_{};
  bool is_exhausted_ = false;
  int64_t admitted_percent_ = admitted_share_percent;
};

}  // namespace tracksplit
