#include "adapters/storage/bandwidth_detector.h"

#include <algorithm>

#include "protocol/stored/directory_entries.h"

namespace tracksplit::storage {
namespace {

constexpr double max_rate_ratio = 1.5;
constexpr int min_duration_ratio = 3;

}  // namespace

bool BandwidthDetector::add_commit(size_t size, Duration duration) {
  const double rate = static_cast<double>(size) / to_seconds(std::max(duration, 1us));
  if (rate > bytes_per_second_ * max_rate_ratio || rate * max_rate_ratio < bytes_per_second_) {
    bytes_per_second_ = rate;
    min_duration_ = duration;
  }
  min_duration_ = std::min(min_duration_, duration);
  // Other users of the disk make the rate vary, which would restart the series during a lasting limit.
  const bool has_grown =
      last_duration_ >= 2 * max_queueing_delay && duration >= 2 * last_duration_ && size >= 2 * last_size_;
  const bool has_same_limit = rate < 2 * limited_bytes_per_second_ && 2 * rate > limited_bytes_per_second_;
  last_size_ = size;
  last_duration_ = duration;
  if (duration < 2 * max_queueing_delay) return false;
  if (has_same_limit) return true;
  const bool is_limited = duration >= min_duration_ratio * min_duration_ || has_grown;
  limited_bytes_per_second_ = is_limited ? rate : 0;
  return is_limited;
}

}  // namespace tracksplit::storage
