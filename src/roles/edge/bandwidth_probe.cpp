#include "roles/edge/bandwidth_probe.h"

#include <algorithm>
#include <utility>

namespace tracksplit {
namespace {

constexpr Duration padding_queue_duration = 60ms;
/// Two segments, so that the receiver does not delay its acknowledgement.
constexpr double min_window_size = 3000;
constexpr Duration min_rate_window = 150ms;
constexpr double min_growth_factor = 1.1;
/// BBR raises its rate once in eight round trips.
constexpr int plateau_round_trip_count = 10;
constexpr Duration min_plateau_duration = 700ms;
constexpr Duration max_plateau_duration = 1500ms;
constexpr double padding_rate_factor = 1.25;
constexpr Duration max_padding_interval = 40ms;

}  // namespace

std::optional<double> BandwidthProbe::evaluate_link(const LinkEstimator& link) {
  const double rate = link.get_delivery_rate(std::max(min_rate_window, link.get_round_trip()));
  if (rate >= sufficient_rate_) return rate;
  max_rate_ = std::max(max_rate_, rate);
  if (rate > min_growth_factor * growth_rate_) {
    growth_rate_ = rate;
    growth_time_ = link.get_time();
  }
  const Duration plateau_duration = std::clamp(plateau_round_trip_count * link.get_round_trip(),
                                               min_plateau_duration, max_plateau_duration);
  if (link.get_time() - growth_time_ < plateau_duration) return std::nullopt;
  return link.get_delivery_rate(plateau_duration);
}

size_t BandwidthProbe::take_padding_size(const LinkEstimator& link, size_t written_size) {
  const Duration interval =
      std::min(link.get_time() - std::exchange(padding_time_, link.get_time()), max_padding_interval);
  const double window_size =
      std::max(max_rate_ * to_seconds(link.get_round_trip() + padding_queue_duration), min_window_size);
  const double size = std::min(window_size - static_cast<double>(link.get_undelivered_size() + written_size),
                               padding_rate_factor * sufficient_rate_ * to_seconds(interval));
  return static_cast<size_t>(std::max(size, 0.0));
}

}  // namespace tracksplit
