#include "adapters/storage/bandwidth_detector.h"

#include <algorithm>

#include "protocol/stored/directory_entries.h"

namespace tracksplit::storage {
namespace {

constexpr double max_rate_ratio = 1.5;
constexpr int min_duration_ratio = 3;

}  // namespace

bool BandwidthDetector::add_commit(size_t size, Duration duration) {
  const double rate =
      static_cast<double>(size) / std::chrono::duration<double>(std::max(duration, 1us)).count();
  if (rate > bytes_per_second_ * max_rate_ratio || rate * max_rate_ratio < bytes_per_second_) {
    bytes_per_second_ = rate;
    min_duration_ = duration;
  }
  min_duration_ = std::min(min_duration_, duration);
  return duration >= std::max(2 * max_queueing_delay, min_duration_ratio * min_duration_);
}

}  // namespace tracksplit::storage
