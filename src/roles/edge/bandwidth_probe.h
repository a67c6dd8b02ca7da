#pragma once

#include <optional>

#include "roles/edge/link_estimator.h"

namespace tracksplit {

/// Measures a link's capacity with padding, because a low rendition does not fill it. The padding keeps only
/// a short queue, so media waits little behind it. Rates are in bytes per second.
class BandwidthProbe {
 public:
  /// The probe sends little more than `sufficient_rate`, and ends once the link has delivered that.
  BandwidthProbe(Instant now, double sufficient_rate)
      : sufficient_rate_(sufficient_rate), growth_time_(now), padding_time_(now) {}

  /// Returns the capacity, once the delivery rate is sufficient or has stopped growing.
  std::optional<double> evaluate_link(const LinkEstimator& link);
  /// Returns how much padding to send after the `written_size` bytes of media since the last sample.
  size_t take_padding_size(const LinkEstimator& link, size_t written_size);

 private:
  double sufficient_rate_;
  double max_rate_ = 0;
  /// When the rate last grew by a significant factor, and to what.
  Instant growth_time_;
  double growth_rate_ = 0;
  Instant padding_time_;
};

}  // namespace tracksplit
