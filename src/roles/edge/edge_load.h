#pragma once

#include "roles/edge/edge_capacity.h"
#include "roles/edge/feed_pool.h"
#include "roles/edge/write_group.h"

namespace tracksplit {

/// This edge's viewers of one channel name.
struct Audience {
  size_t viewer_count = 0;
  /// The incarnation of the latest viewer.
  ChannelId incarnation = ChannelId::none;
  /// For each viewer.
  StreamRate rate;
  /// The viewers that were passed on because of their bytes.
  size_t overflow_count = 0;
};

/// Counts an edge's viewers, and measures what they cost.
class EdgeLoad {
 public:
  EdgeLoad(Runtime& runtime, const FeedPool& feeds, WriteGroupPool& write_groups, const EdgeOptions& options);

  void add_viewer(const std::string& channel_name, ChannelId incarnation, bool is_resuming);
  void remove_viewer(const std::string& channel_name);

  /// The channel must have viewers. Returns the earlier Audience::overflow_count.
  size_t count_overflow(const std::string& channel_name) {
    return audiences_.at(channel_name).overflow_count++;
  }
  size_t get_viewer_count() const { return viewer_count_; }
  Audience get_audience(const std::string& channel_name) const;
  /// What all viewers get together, as of the last sample.
  double get_total_mbit_s() const { return total_mbit_s_; }
  /// Returns EdgeCapacity::predict_load for the present viewers, and for one more of `incarnation` if it is
  /// set.
  double predict_load(std::optional<ChannelId> incarnation = std::nullopt) const;
  bool is_saturated() const { return capacity_.is_saturated(); }
  /// The viewers still wait for the backlog of a stall. Many of them have hedged meanwhile, and serving those
  /// requests too would cause the next stall.
  bool is_catching_up() const { return runtime_.now() < predict_catch_up_time(); }
  /// How late timers run, smoothed.
  Duration get_loop_lag() const { return loop_lag_; }

 private:
  /// Returns nothing while the edge has too little of the stream.
  std::optional<StreamRate> measure_rate(ChannelId incarnation) const;
  Duration get_max_write_interval() const;
  Instant predict_catch_up_time() const;
  void update_rate(Audience& audience);
  void sample_cpu_time();
  void measure_loop_lag();

  Runtime& runtime_;
  const FeedPool& feeds_;
  WriteGroupPool& write_groups_;
  const EdgeOptions& options_;
  EdgeCapacity capacity_;
  std::map<std::string, Audience> audiences_;
  size_t viewer_count_ = 0;
  /// Of all viewers, at the longest write interval.
  double coalesced_demand_ = 0;

  /// As of the last sample.
  Instant sample_time_;
  CpuTimes cpu_times_;
  double demand_ = 0;
  double total_mbit_s_ = 0;
  /// Since the last sample.
  size_t resumed_count_ = 0;

  Duration loop_lag_{};
  Instant lag_measurement_time_;
  Instant catch_up_time_;
  PeriodicTimer sample_timer_;
  PeriodicTimer lag_timer_;
};

}  // namespace tracksplit
