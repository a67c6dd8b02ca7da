#pragma once

#include <algorithm>
#include <optional>

#include "base/core/time.h"

namespace tracksplit {

/// Measures how far a lane has fallen behind because its processor is too slow. Latency alone is ambiguous,
/// because a lane nearly fills its core: it rises gradually on a slow core, but it also stays high for
/// seconds after a burst of input, when moving the lane would not help.
class LaneDeficit {
 public:
  /// `excess_latency` is beyond the declared one, and `interval` is the nominal time between two results.
  void add_result(Duration excess_latency, Duration interval, Instant now) {
    if (last_result_time_) {
      deficit_ += std::min(excess_latency - last_excess_latency_, now - *last_result_time_ - interval);
      deficit_ = std::max(std::min(deficit_, excess_latency), 0us);
    }
    last_excess_latency_ = excess_latency;
    last_result_time_ = now;
  }
  Duration get_duration() const { return deficit_; }

 private:
  Duration deficit_{};
  Duration last_excess_latency_{};
  std::optional<Instant> last_result_time_;
};

}  // namespace tracksplit
