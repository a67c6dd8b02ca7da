#include "channel/budget/copy_rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tracksplit {
namespace {

constexpr double min_bytes_per_second = 512 * 1024;
constexpr Duration doubling_time = 2s;
constexpr Duration averaging_time = 500ms;
/// An idle node saves the bytes of at most this time, and no debt delays a copy for longer than
/// max_debt_time.
constexpr Duration max_burst_time = 50ms;
constexpr Duration max_debt_time = 2s;
/// Every step of every replica updates the limit.
constexpr Duration min_update_interval = 5ms;

}  // namespace

void CopyRateLimiter::update_limit(Instant now, bool is_congested) {
  if (now - update_time_ < min_update_interval) return;
  const double elapsed = to_seconds(std::min<Duration>(now - std::exchange(update_time_, now), 1min));
  sent_bytes_per_second_ *= std::exp(-elapsed / to_seconds(averaging_time));
  if (!is_congested) {
    bytes_per_second_ =
        std::min(bytes_per_second_ * std::exp2(elapsed / to_seconds(doubling_time)), max_bytes_per_second);
  } else if (now >= next_decrease_time_) {
    bytes_per_second_ =
        std::max(std::min(bytes_per_second_, sent_bytes_per_second_) / 2, min_bytes_per_second);
    next_decrease_time_ = now + averaging_time;
  }
  balance_ =
      std::clamp(balance_ + bytes_per_second_ * elapsed, -bytes_per_second_ * to_seconds(max_debt_time),
                 bytes_per_second_ * to_seconds(max_burst_time));
}

void CopyRateLimiter::record_sent_bytes(size_t size) {
  balance_ -= static_cast<double>(size);
  sent_bytes_per_second_ += static_cast<double>(size) / to_seconds(averaging_time);
}

}  // namespace tracksplit
