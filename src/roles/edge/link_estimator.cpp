#include "roles/edge/link_estimator.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr Duration history_duration = 1500ms;
/// Heartbeats are written without a sample, so this much may be of any age.
constexpr uint64_t max_unsampled_size = 512;

}  // namespace

void LinkEstimator::add_sample(Instant now, DeliveryStatus status) {
  round_trip_ = status.min_round_trip;
  if (!samples_.empty())
    status.delivered_size = std::max(status.delivered_size, samples_.back().delivered_size);
  samples_.push_back({now, std::max(status.written_size, status.delivered_size), status.delivered_size});
  while (samples_.size() > 2 && now - samples_[1].time >= history_duration + round_trip_)
    samples_.pop_front();
}

Duration LinkEstimator::get_queue_delay() const {
  const uint64_t delivered_size = samples_.back().delivered_size + max_unsampled_size;
  auto sample = samples_.rbegin();
  while (sample->written_size > delivered_size && sample + 1 != samples_.rend()) ++sample;
  return std::max(get_time() - sample->time - round_trip_, 0us);
}

double LinkEstimator::get_delivery_rate(Duration duration) const {
  auto sample = samples_.rbegin();
  while (get_time() - sample->time < duration && sample + 1 != samples_.rend()) ++sample;
  return static_cast<double>(samples_.back().delivered_size - sample->delivered_size) /
         to_seconds(std::max(get_time() - sample->time, duration));
}

}  // namespace tracksplit
