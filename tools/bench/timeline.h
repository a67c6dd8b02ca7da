#pragma once

#include <array>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "bench/histogram.h"

namespace tracksplit::bench {

/// Delay percentiles over time. Only the most recent intervals are kept as histograms. Thread-safe.
class Timeline {
 public:
  static constexpr Duration interval = 100ms;

  /// The frames that one thread received in one interval.
  struct Samples {
    int64_t interval_index = 0;
    Histogram delay;
    Histogram added_delay;
  };

  void add_samples(const Samples& samples);
  /// Returns one object per interval with samples, in time order.
  nlohmann::ordered_json get_points();

 private:
  struct Point {
    uint64_t frame_count = 0;
    /// The median, the 99th percentile and the maximum.
    std::array<Duration, 3> delay{};
    std::array<Duration, 3> added_delay{};
  };

  void reduce_intervals_before(int64_t end_index);

  std::mutex mutex_;
  std::map<int64_t, Samples> recent_samples_;
  std::map<int64_t, Point> points_;
};

}  // namespace tracksplit::bench
