#pragma once

#include <array>
#include <bitset>

#include "protocol/directory_entries.h"

namespace tracksplit {

/// A condition that starts when most of the last 3 s of load reports show it, and ends when few do.
class SustainedCondition {
 public:
  void add_sample(bool is_met, Instant now);

  bool is_sustained() const { return start_time_.has_value(); }
  /// It has been sustained for `duration`, and the latest report shows it.
  bool has_lasted(Duration duration, Instant now) const {
    return samples_[0] && start_time_ && now - *start_time_ >= duration;
  }

 private:
  /// The latest first.
  std::bitset<3s / load_report_interval> samples_;
  std::optional<Instant> start_time_;
};

/// What a node's recent load reports say about its capacity.
class LoadHistory {
 public:
  void add_report(Role role, const NodeLoad& load, Instant now);
  /// The node gets one more channel, whose load the next reports do not show yet.
  void count_start() { ++start_counts_.front(); }

  /// Returns how many channels the node can get before it has measured those that it has. It may double its
  /// `channel_count` while nothing waits, and take none at max_queueing_delay.
  int64_t count_allowed_starts(int64_t channel_count) const;
  const SustainedCondition& get_overload() const { return overload_; }
  const SustainedCondition& get_slow_disk() const { return slow_disk_; }
  const SustainedCondition& get_congestion() const { return congestion_; }

 private:
  std::optional<Instant> last_report_time_;
  Duration queueing_delay_{};
  /// Per report interval, the latest first. A channel's load shows in the third report after its admission.
  std::array<int64_t, 3> start_counts_{};
  SustainedCondition overload_;
  SustainedCondition slow_disk_;
  SustainedCondition congestion_;
};

}  // namespace tracksplit
