#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/core/time.h"

namespace tracksplit {

/// The busy share of a set of cores between consecutive readings.
class UtilizationMeter {
 public:
  UtilizationMeter(Instant now, uint32_t core_count) : window_start_(now), core_count_(core_count) {}

  void add_busy_time(std::chrono::nanoseconds busy_time) { busy_time_ += busy_time; }

  /// Repeats the last reading until min_window has passed, because tasks are counted only when they end.
  float measure_utilization(Instant now) {
    if (now - window_start_ >= min_window) {
      const std::chrono::duration<float> core_time = (now - std::exchange(window_start_, now)) * core_count_;
      utilization_ = std::min(std::exchange(busy_time_, {}) / core_time, 1.0F);
    }
    return utilization_;
  }

 private:
  static constexpr Duration min_window = 500ms;

  Instant window_start_;
  uint32_t core_count_;
  std::chrono::nanoseconds busy_time_{};
  float utilization_ = 0;
};

}  // namespace tracksplit
