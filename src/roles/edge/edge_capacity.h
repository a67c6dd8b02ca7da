#pragma once

#include <deque>

#include "base/core/time.h"

namespace tracksplit {

struct StreamRate {
  double bytes_per_second = 0;
  Duration frame_interval{};
};

/// Returns the cores that one viewer with TLS takes on a typical machine. The sum over an edge's viewers is
/// its demand, which EdgeCapacity scales to the real machine.
double estimate_viewer_cost(const StreamRate& rate, Duration write_interval);

/// Predicts an edge's load from what its viewers have cost so far (journal/edge-capacity.md).
class EdgeCapacity {
 public:
  static constexpr Duration sampling_interval = 250ms;

  struct Sample {
    /// The CPU time per second that went into serving viewers.
    double used_cores = 0;
    /// At the write interval of that time.
    double demand = 0;
    /// The event loop was late although it was always busy and coalesced as much as it may.
    bool is_saturated = false;
  };

  explicit EdgeCapacity(double core_count) : core_count_(core_count) {}

  void add_sample(const Sample& sample);
  /// Returns the share of its capacity that the edge needs for a demand at its longest write interval. At 1,
  /// it is full.
  double predict_load(double coalesced_demand) const;
  /// For a second, whatever the cause: serial work on the loop, or cores that other processes take.
  bool is_saturated() const;

  /// The load up to which one of `edge_count` edges admits new viewers. The rest is for those of a failed
  /// edge.
  static double get_admission_limit(size_t edge_count);

 private:
  const double core_count_;
  std::deque<Sample> samples_;
};

}  // namespace tracksplit
