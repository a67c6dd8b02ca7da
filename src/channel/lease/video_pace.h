#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/core/timing.h"

namespace tracksplit {

/// Predicts the earliest time at which the video of a source timestamp is decided. Until then, no bundle
/// waits for the audio of that timestamp. It follows the fastest frame of the last one or two windows, so
/// jitter and stalls of the video never make the prediction late.
class VideoPace {
 public:
  static constexpr Duration window = default_timing.get_operation_timeout();

  void add_decision(SourceTime timestamp, Instant now) {
    if (now >= window_end_) {
      previous_origin_ = std::exchange(origin_, Instant::max());
      window_end_ = now + window;
    }
    origin_ = std::min(origin_, now - timestamp.time_since_epoch());
  }

  /// Empty before the first decision.
  std::optional<Instant> predict_decision_time(SourceTime timestamp) const {
    if (origin_ == Instant::max()) return std::nullopt;
    return std::min(origin_, previous_origin_) + timestamp.time_since_epoch();
  }

 private:
  /// When the timestamp zero would have been decided.
  Instant origin_ = Instant::max();
  Instant previous_origin_ = Instant::max();
  Instant window_end_ = Instant::min();
};

}  // namespace tracksplit
