#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/core/time.h"

namespace tracksplit {

/// Estimates the peak latency of one track from two decaying maxima. A latency within the declared one comes
/// from the stage, whose bursts recur, so its maximum decays slowly. Any excess comes from the machine or the
/// network, and its maximum decays quickly.
class LatencyEstimator {
 public:
  /// One sample of a lane stands for `units_per_sample` units, so that it learns as soon as a whole track.
  /// With `is_bursty`, no latency within `declared_latency` is an outlier.
  explicit LatencyEstimator(Duration declared_latency, uint8_t units_per_sample = 1, bool is_bursty = false)
      : declared_latency_(declared_latency), units_per_sample_(units_per_sample), is_bursty_(is_bursty) {}

  void add_sample(Duration latency, Instant now) {
    const Duration elapsed = std::min(now - std::exchange(last_sample_time_, now), noise_decay_time);
    const auto update_peak = [&](Duration& peak, Duration sample, Duration decay_time) {
      peak = sample >= peak ? sample : peak - (peak - sample) * elapsed.count() / decay_time.count();
    };
    update_peak(stage_peak_, std::min(latency, declared_latency_), stage_decay_time);
    update_peak(noise_peak_, latency, noise_decay_time);
    sample_count_ += units_per_sample_;
  }

  bool is_measured() const { return sample_count_ >= min_sample_count; }
  /// What the stage needs on a healthy processor.
  Duration get_stage_latency() const { return is_measured() ? stage_peak_ : declared_latency_; }
  Duration get_recent_latency() const { return noise_peak_; }
  Duration get_peak_latency() const { return std::max(get_stage_latency(), noise_peak_); }
  /// A result that takes longer was delayed by the machine or the network.
  Duration get_stage_threshold() const {
    return is_bursty_ ? declared_latency_
                      : std::min(get_stage_latency() + declared_tolerance, declared_latency_);
  }
  /// A result that takes longer is an outlier.
  Duration get_outlier_threshold() const { return std::max(get_stage_threshold(), noise_peak_); }

 private:
  static constexpr uint64_t min_sample_count = 16;
  static constexpr Duration stage_decay_time = 60s;
  static constexpr Duration noise_decay_time = 2s;
  /// A stage may exceed its peak by this much as long as it keeps its declared latency.
  static constexpr Duration declared_tolerance = 100ms;

  Duration declared_latency_;
  uint8_t units_per_sample_;
  bool is_bursty_;
  Duration stage_peak_{};
  Duration noise_peak_{};
  Instant last_sample_time_;
  uint64_t sample_count_ = 0;
};

}  // namespace tracksplit
