#pragma once

#include <algorithm>
#include <array>

#include "protocol/peer/lease_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// The processor time that a node's stages use beyond their declared costs, because the pipeline declares too
/// little, the machine is slow, or other work takes its cores. It is the minimum of the last 3 s, so that a
/// replay or the start of a program does not count.
class UnreservedLoad {
 public:
  /// Call it once per load_report_interval.
  void add_sample(double measured_microcores, uint64_t reserved_microcores) {
    reserved_microcores_ = static_cast<double>(reserved_microcores);
    samples_[sample_count_++ % samples_.size()] = std::max(measured_microcores - reserved_microcores_, 0.0);
  }
  uint64_t get_microcores() const { return static_cast<uint64_t>(std::ranges::min(samples_)); }
  /// What admission deducts. Half of the cores above planned_utilization_limit absorb a small error, and the
  /// other half stays idle, so that queues drain.
  uint64_t get_excess_microcores() const {
    const double tolerance = reserved_microcores_ * (1 - planned_utilization_limit) / 2;
    return static_cast<uint64_t>(std::max(std::ranges::min(samples_) - tolerance, 0.0));
  }

 private:
  std::array<double, 3s / load_report_interval> samples_{};
  size_t sample_count_ = 0;
  double reserved_microcores_ = 0;
};

}  // namespace tracksplit
