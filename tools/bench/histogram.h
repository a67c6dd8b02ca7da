#pragma once

#include <algorithm>
#include <bit>
#include <optional>
#include <vector>

#include "base/core/time.h"

namespace tracksplit::bench {

/// A mergeable log-linear histogram of durations. A percentile is never below the true value and exceeds it
/// by at most 10 microseconds or 0.8%, whichever is more.
struct Histogram {
  void add(Duration value) {
    value = std::max(value, 0us);
    const auto tick_count = static_cast<uint64_t>(value / resolution);
    const int shift = std::max(0, static_cast<int>(std::bit_width(tick_count)) - precision_bits - 1);
    const size_t index = (static_cast<size_t>(shift) << precision_bits) + (tick_count >> shift);
    if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
    ++bucket_counts[index];
    maximum = std::max(maximum, value);
  }
  void merge(const Histogram& other);
  /// Removes the samples of `part`, which was merged before. The maximum stays.
  void subtract(const Histogram& part);

  uint64_t get_sample_count() const;
  /// `quantile` is from 0 to 1. Returns nothing if there is no sample.
  std::optional<Duration> get_percentile(double quantile) const;

  static constexpr Duration resolution = 10us;
  static constexpr int precision_bits = 7;

  std::vector<uint64_t> bucket_counts;
  Duration maximum = 0us;
};

}  // namespace tracksplit::bench
