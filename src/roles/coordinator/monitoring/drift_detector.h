#pragma once

#include <algorithm>
#include <array>

#include "base/core/time.h"

namespace tracksplit {

/// Detects an output that keeps losing time against the clock. The lowest offset of each block must rise
/// three times in a row, which neither jitter, a burst nor a single pause achieves.
class DriftDetector {
 public:
  explicit DriftDetector(Duration block_duration) : block_duration_(block_duration) {}

  /// The output reached `output_time` at `time`.
  void add_sample(Instant time, SourceTime output_time) {
    const Duration offset = time.time_since_epoch() - output_time.time_since_epoch();
    if (block_count_ == 0 || time >= block_end_) {
      std::shift_left(min_offsets_.begin(), min_offsets_.end(), 1);
      min_offsets_.back() = offset;
      block_end_ = time + block_duration_;
      ++block_count_;
    }
    min_offsets_.back() = std::min(min_offsets_.back(), offset);
  }

  /// The time lost over the last three complete blocks; zero unless each lost some, or if it is catching up.
  Duration get_lost_time() const {
    const auto [first, second, third, fourth, current] = min_offsets_;
    const bool is_drifting = block_count_ >= min_offsets_.size() && current >= fourth &&
                             std::min({second - first, third - second, fourth - third}) >= min_loss_per_block;
    return is_drifting ? fourth - first : 0us;
  }

 private:
  static constexpr Duration min_loss_per_block = 100ms;

  Duration block_duration_;
  Instant block_end_;
  size_t block_count_ = 0;
  std::array<Duration, 5> min_offsets_{};
};

}  // namespace tracksplit
