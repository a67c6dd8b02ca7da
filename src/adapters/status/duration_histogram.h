#pragma once

#include <prometheus/histogram.h>

#include "base/core/time.h"

namespace tracksplit {

class DurationHistogram {
 public:
  void add_sample(Duration duration) { histogram_.Observe(std::chrono::duration<double>(duration).count()); }
  prometheus::ClientMetric collect_metric() const { return histogram_.Collect(); }

 private:
  /// In seconds. The bounds include the targets for added delay and gaps, and the limit for a failover.
  prometheus::Histogram histogram_{{0.005, 0.01, 0.025, 0.05, 0.1, 0.175, 0.25, 0.35, 0.5, 1, 2, 5, 15}};
};

}  // namespace tracksplit
