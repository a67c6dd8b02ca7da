#pragma once

#include <array>
#include <bitset>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// A node may get this many channels before it reports their load. They need about a tenth of a core.
inline constexpr int64_t max_initial_start_count = 24;
/// An overload refuses channels once it has lasted for about this long.
inline constexpr Duration overload_window = 3s;
/// A few syncs of this length add up to a stall, so one report is enough.
inline constexpr Duration stalled_sync_delay = max_output_delay / 4;

/// What one report says of one resource. At `severe`, the node's channels fall behind.
enum class LoadLevel : uint8_t { low, high, overloaded, severe };

/// Whether the node's delays grow with its load, unlike those of a slow or full disk.
inline bool lacks_throughput(const NodeLoad& load) {
  return load.is_starved || load.disk.lacks_bandwidth || load.has_cutoff;
}

/// Whether the disk writes enough for the estimate of its bandwidth to refuse channels.
inline bool is_disk_loaded(const DiskThroughput& throughput) {
  return throughput.bandwidth_kbps != 0 && throughput.write_kbps >= throughput.bandwidth_kbps / 3;
}

/// The recent levels of a node's CPU, disk or network.
class ResourceLoad {
 public:
  /// The report covers `interval_count` times load_report_interval.
  void add_level(LoadLevel level, int64_t interval_count);
  /// Makes an intermittent overload count as a lasting one, if the last two reports show it.
  void confirm_overload() {
    is_overloaded_ |= is_often_overloaded() && get_confirmed_level() >= LoadLevel::overloaded;
  }

  LoadLevel get_level() const { return level_; }
  /// The level that both of the last two reports reach. One report may show only a pause.
  LoadLevel get_confirmed_level() const { return std::min(level_, previous_level_); }
  /// Starts when most reports of the last 3 s show it, and ends when few do.
  bool is_overloaded() const { return is_overloaded_; }
  /// Over a third of the reports of the last 3 s show an overload.
  bool is_often_overloaded() const { return overloaded_samples_.count() * 3 > overloaded_samples_.size(); }
  /// The level is not low, or was confirmed not to be in the last 10 s.
  bool was_recently_high() const { return level_ != LoadLevel::low || high_samples_.any(); }
  /// The same for a shorter time.
  bool was_high_within(Duration duration) const {
    return level_ != LoadLevel::low ||
           (high_samples_ << (high_samples_.size() - duration / load_report_interval)).any();
  }

 private:
  LoadLevel level_ = LoadLevel::low;
  LoadLevel previous_level_ = LoadLevel::low;
  std::bitset<overload_window / load_report_interval> overloaded_samples_;
  std::bitset<10s / load_report_interval> high_samples_;
  bool is_overloaded_ = false;
};

/// What a node's load reports say about its capacity. Admission and moves both follow from it.
class LoadSignal {
 public:
  void add_report(Role role, const NodeLoad& load, int64_t channel_count, Duration interval);
  /// The node gets one more channel, whose load the next reports do not show yet.
  void count_start(int64_t count = 1) { start_counts_.front() += count; }
  /// A start has waited for the node for `duration`. Its backlog grows, so it must not wait indefinitely.
  void record_start_delay(Duration duration) {
    if (duration < overload_window) return;
    cpu_.confirm_overload();
    network_.confirm_overload();
  }

  const ResourceLoad& get_cpu() const { return cpu_; }
  const ResourceLoad& get_disk() const { return disk_; }
  /// It limits starts and copies. Only leaderships leave because of it, because a copy adds traffic.
  const ResourceLoad& get_network() const { return network_; }
  LoadLevel get_level() const { return std::max(cpu_.get_level(), disk_.get_level()); }
  bool is_overloaded() const { return cpu_.is_overloaded() || disk_.is_overloaded(); }
  bool was_recently_high() const { return cpu_.was_recently_high() || disk_.was_recently_high(); }
  /// The node's channels would be late before its overload has lasted for 3 s.
  bool is_severely_overloaded() const { return is_severely_overloaded_; }
  /// The latest estimate. It outlasts a few reports without one, which would admit all waiting starts.
  const DiskThroughput& get_disk_throughput() const { return disk_throughput_; }
  /// is_disk_loaded has held for overload_window longer than it has not.
  bool is_disk_bandwidth_confirmed() const { return disk_loaded_time_ >= overload_window; }
  /// The starts whose load the reports do not show yet.
  int64_t count_unmeasured_starts() const;
  /// Returns how many channels the node can get before it has measured those that it has. It may double its
  /// `channel_count` while nothing waits, and fewer the busier its event loop is. At most `disk_window` are
  /// unmeasured. A node that is evidently not throttled grows much faster up to `nominal_count` channels.
  /// So does one that returns to the count that it has carried in the last 10 s.
  int64_t count_allowed_starts(int64_t channel_count, int64_t disk_window = INT64_MAX,
                               int64_t nominal_count = 0) const;

 private:
  void update_peak_count(const NodeLoad& load, int64_t measured_count);

  ResourceLoad cpu_;
  ResourceLoad disk_;
  ResourceLoad network_;
  /// NodeLoad::paused_share, smoothed like the utilization of an event loop.
  float paused_share_ = 0;
  float stolen_share_ = 0;
  bool is_severely_overloaded_ = false;
  /// Whether each recent report, the latest first, shows only short iterations of the event loop.
  std::bitset<overload_window / load_report_interval> unthrottled_samples_;
  DiskThroughput disk_throughput_;
  Duration disk_loaded_time_{};
  /// Limits the starts whose load the reports do not show yet.
  int64_t max_window_ = INT64_MAX;
  int64_t initial_start_count_ = max_initial_start_count;
  /// The unused share of the tolerated queueing delay.
  double headroom_ = 1;
  double growth_factor_ = 1;
  /// Per report, the latest first. A channel's load shows in the third report after its admission.
  std::array<int64_t, 3> start_counts_{};
  /// At the last two reports.
  std::array<int64_t, 2> channel_counts_{};
  /// The most channels that the node has recently carried without a shortage, and the reports since.
  int64_t peak_count_ = 0;
  int64_t peak_report_count_ = 0;
};

}  // namespace tracksplit
