#pragma once

#include <prometheus/client_metric.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/core/time.h"

namespace tracksplit {

/// For one thread. The lock and the atomic counters of prometheus::Histogram are not needed on an event loop.
class DurationHistogram {
 public:
  void add_sample(Duration duration) {
    ++counts_[std::ranges::lower_bound(upper_bounds, duration) - upper_bounds.begin()];
    sum_ += duration;
  }

  prometheus::ClientMetric collect_metric() const {
    prometheus::ClientMetric::Histogram histogram{.sample_sum = Seconds(sum_).count()};
    for (size_t index = 0; index < counts_.size(); ++index) {
      histogram.sample_count += counts_[index];
      histogram.bucket.push_back({histogram.sample_count, index < upper_bounds.size()
                                                              ? Seconds(upper_bounds[index]).count()
                                                              : std::numeric_limits<double>::infinity()});
    }
    return {.histogram = histogram};
  }

 private:
  using Seconds = std::chrono::duration<double>;

  /// The bounds include the targets for added delay and gaps, and the limit for a failover.
  static constexpr std::array<Duration, 13> upper_bounds{5ms,   10ms,  25ms, 50ms, 100ms, 175ms, 250ms,
                                                         350ms, 500ms, 1s,   2s,   5s,    15s};

  std::array<uint64_t, upper_bounds.size() + 1> counts_{};
  Duration sum_{};
};

}  // namespace tracksplit
