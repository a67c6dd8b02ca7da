#pragma once

#include <algorithm>
#include <array>

#include "protocol/peer/lease_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// The processor time that a node's stages use beyond their declared costs: the pipeline declares too little,
/// the machine is slow, or other work takes its cores. It is the least of the last 3 s, so that a replay or
/// the start of a program does not count.
class UnreservedLoad {
 public:
  /// Call it once per load_report_interval.
  void add_sample(double measured_microcores, uint64_t reserved_microcores) {
    // The cores above planned_utilization_limit absorb a small error.
    const double expected = static_cast<double>(reserved_microcores) / planned_utilization_limit;
    samples_[sample_count_++ % samples_.size()] =
        static_cast<uint64_t>(std::max(measured_microcores - expected, 0.0));
  }
  uint64_t get_microcores() const { return std::ranges::min(samples_); }

 private:
  std::array<uint64_t, 3s / load_report_interval> samples_{};
  size_t sample_count_ = 0;
};

}  // namespace tracksplit
