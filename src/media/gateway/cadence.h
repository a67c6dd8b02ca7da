#pragma once

#include <optional>
#include <span>

#include "base/core/time.h"

namespace tracksplit {

/// Predicts the time of a source's next frame by a linear fit of its recent frames. For audio the slope is
/// the duration of a packet's samples.
class Cadence {
 public:
  /// Consecutive frames that keep the interval.
  struct Run {
    /// Their mean distance from the predictions.
    Duration deviation{};
    int64_t frame_count = 0;
  };

  explicit Cadence(Duration initial_interval) : interval_(initial_interval) {}

  /// A frame far from the prediction starts a new fit.
  void add_time(Duration time);

  Duration get_next_time() const { return fitted_time_ + interval_; }
  /// The last time, moved towards the fit if most frames have jitter, which would otherwise use up max_skew.
  Duration get_smoothed_time() const;
  Duration get_interval() const { return interval_; }
  /// Enough frames have kept the interval.
  bool is_established() const;
  /// The mean distance of a frame from its prediction.
  Duration get_jitter() const { return jitter_; }
  /// The largest distance from the prediction that jitter explains.
  Duration get_tolerance() const;
  /// Measures the next frames, at `times`, up to a further step.
  Run measure_run(std::span<const Duration> times) const;

 private:
  Duration interval_;
  Duration fitted_time_{};
  Duration jitter_{};
  Duration last_time_{};
  Duration last_step_{};
  /// The share of the recent steps that differ from their predecessor. Unlike `jitter_`, gaps hardly raise
  /// it.
  double irregular_fraction_ = 0;
  int64_t frame_count_ = 0;
  /// The frames that the fit has of each.
  int64_t phase_frame_count_ = 0;
  int64_t interval_frame_count_ = 0;
};

}  // namespace tracksplit
