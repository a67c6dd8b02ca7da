#include "media/gateway/source_distance.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tracksplit {
namespace {

/// About two seconds at 30 frames/s.
constexpr size_t window_size = 128;
constexpr size_t min_distance_count = window_size / 8;

Duration compute_median(std::vector<Duration> values) {
  if (values.empty()) return 0us;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

std::optional<Duration> DistanceMeter::add_frame(Source source, Duration time, Instant arrival_time) {
  const Duration elapsed_time = arrival_time - std::exchange(last_arrival_time_, arrival_time);
  const Duration change = time - std::exchange(last_time_, time) - elapsed_time;
  // The connection may have stalled between frames that arrive further apart.
  if (std::exchange(last_source_, source).value_or(source) == source || elapsed_time > max_skew)
    return std::nullopt;
  differences_[source] = source == Source::video ? change : -change;
  // In a burst, the frame that comes second is always ahead. A change in each direction cancels that.
  if (!differences_.video || !differences_.audio) return std::nullopt;
  return (*differences_.video + *differences_.audio) / 2;
}

void DistanceHistory::add_distance(Duration distance) {
  distances_.push_back(distance);
  if (distances_.size() <= window_size) return;
  if (!initial_distance_) initial_distance_ = get_recent_distance();
  distances_.pop_front();
}

Duration DistanceHistory::get_recent_distance() const {
  return compute_median({distances_.begin(), distances_.end()});
}

Duration DistanceHistory::get_noise() const {
  const Duration median = get_recent_distance();
  std::vector<Duration> deviations(distances_.begin(), distances_.end());
  for (Duration& deviation : deviations) deviation = abs(deviation - median);
  return compute_median(std::move(deviations));
}

bool DistanceHistory::can_resolve(Duration size) const {
  return distances_.size() >= min_distance_count && abs(size) > std::max(4 * get_noise(), min_resolution);
}

}  // namespace tracksplit
