#pragma once

#include <array>
#include <bitset>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// A condition that starts when most of the last 3 s of load reports show it, and ends when few do.
class SustainedCondition {
 public:
  void add_sample(bool is_met);

  bool is_sustained() const { return is_sustained_; }
  /// Every report of the last `duration`, at most 3 s, shows it.
  bool has_lasted(Duration duration) const;

 private:
  /// The latest first.
  std::bitset<3s / load_report_interval> samples_;
  bool is_sustained_ = false;
};

/// What a node's recent load reports say about its capacity.
class LoadHistory {
 public:
  void add_report(Role role, const NodeLoad& load, int64_t channel_count, Instant now);
  /// The node gets one more channel, whose load the next reports do not show yet.
  void count_start() { ++start_counts_.front(); }

  /// Returns how many channels the node can get before it has measured those that it has. It may double its
  /// `channel_count` while nothing waits, and fewer the longer its events wait.
  int64_t count_allowed_starts(int64_t channel_count) const;
  /// The node has no capacity for more channels.
  const SustainedCondition& get_overload() const { return overload_; }
  /// In each of its last `report_count` reports, the node got less CPU time or disk bandwidth than it needed.
  /// A paused node sends no reports.
  bool has_shortage(int report_count = 1) const { return shortage_report_count_ >= report_count; }
  /// The node had a shortage in the last 10 s, so it may have one again with a little more work.
  bool has_recent_shortage() const { return recent_shortages_.any(); }
  /// The disk holds its channels back, so they should leave it now.
  bool has_disk_delay() const { return is_disk_stalled_ || has_sustained_disk_delay(); }
  bool has_sustained_disk_delay() const { return slow_disk_.is_sustained() || congestion_.is_sustained(); }

 private:
  int64_t get_initial_start_count() const;

  std::optional<Instant> last_report_time_;
  /// The unused share of the tolerated queueing delay.
  double headroom_ = 1;
  bool is_disk_stalled_ = false;
  std::bitset<10s / load_report_interval> recent_shortages_;
  bool is_full_ = false;
  int64_t shortage_report_count_ = 0;
  /// Per report interval, the latest first. A channel's load shows in the third report after its admission.
  std::array<int64_t, 3> start_counts_{};
  SustainedCondition overload_;
  SustainedCondition slow_disk_;
  SustainedCondition congestion_;
};

}  // namespace tracksplit
