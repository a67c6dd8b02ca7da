#include "adapters/storage/bandwidth_estimator.h"

#include <algorithm>

namespace tracksplit::storage {
namespace {

constexpr Duration period_duration = 1s;
constexpr Duration window_duration = 4 * period_duration;
/// Below either limit, the duration of a commit may be mostly latency.
constexpr Duration min_long_commit_duration = 5ms;
constexpr int min_duration_ratio = 3;

uint64_t compute_kbps(size_t size, Duration duration) {
  return uint64_t{size} * 8000 / std::max(duration, 1us).count();
}

bool is_near_maximum(uint64_t kbps, uint64_t max_kbps) { return kbps * 10 >= max_kbps * 9; }

}  // namespace

void BandwidthEstimator::Period::add_period(const Period& other) {
  written_size += other.written_size;
  min_duration = std::min(min_duration, other.min_duration);
  max_kbps = std::max(max_kbps, other.max_kbps);
  if (!is_near_maximum(long_commit_kbps, max_kbps) || (is_near_maximum(other.long_commit_kbps, max_kbps) &&
                                                       other.long_commit_duration > long_commit_duration)) {
    long_commit_kbps = other.long_commit_kbps;
    long_commit_duration = other.long_commit_duration;
  }
}

void BandwidthEstimator::add_commit(Instant end_time, size_t size, Duration duration) {
  while (!periods_.empty() && end_time - periods_.front().start_time >= window_duration) periods_.pop_front();
  const uint64_t kbps = compute_kbps(size, duration);
  const Period period{end_time, size, duration, kbps, kbps, duration};
  if (periods_.empty() || end_time - periods_.back().start_time >= period_duration) {
    periods_.push_back(period);
  } else {
    periods_.back().add_period(period);
  }
}

DiskThroughput BandwidthEstimator::estimate_throughput(Instant now) const {
  auto period = std::ranges::find_if(
      periods_, [now](const Period& candidate) { return now - candidate.start_time < window_duration; });
  if (period == periods_.end()) return {};
  Period window = *period;
  while (++period != periods_.end()) window.add_period(*period);
  if (!is_near_maximum(window.long_commit_kbps, window.max_kbps) ||
      window.long_commit_duration <
          std::max(min_long_commit_duration, min_duration_ratio * window.min_duration))
    return {};
  const Duration elapsed = std::max(now - window.start_time, window_duration - period_duration);
  return {.bandwidth_kbps = window.max_kbps, .write_kbps = compute_kbps(window.written_size, elapsed)};
}

}  // namespace tracksplit::storage
