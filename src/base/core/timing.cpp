#include "base/core/timing.h"

#include <utility>

namespace tracksplit {
namespace {

/// A sample decays linearly to zero over this time.
constexpr Duration sample_lifetime = 10s;

}  // namespace

Duration JitterEstimator::Sample::get_decayed_lateness(Instant now) const {
  const Duration remaining_time = sample_lifetime - (now - time);
  return remaining_time <= 0us ? 0us : lateness * remaining_time.count() / sample_lifetime.count();
}

void JitterEstimator::add_sample(Instant now, Duration lateness) {
  if (second_largest_.get_decayed_lateness(now) > largest_.get_decayed_lateness(now))
    std::swap(largest_, second_largest_);
  if (lateness > second_largest_.get_decayed_lateness(now)) second_largest_ = {now, lateness};
}

Duration JitterEstimator::get_jitter(Instant now) const {
  // The margin lets the next stall be somewhat longer than those seen so far.
  return std::min(largest_.get_decayed_lateness(now), second_largest_.get_decayed_lateness(now)) * 3 / 2;
}

}  // namespace tracksplit
