#include "base/core/retry_policy.h"

#include <algorithm>

#include "base/core/check.h"

namespace tracksplit {
namespace {

/// Returns a duration from zero to `limit`.
Duration draw_jitter(uint64_t random, Duration limit) {
  return Duration{static_cast<Duration::rep>(random % static_cast<uint64_t>(limit.count() + 1))};
}

}  // namespace

RetryBudget::RetryBudget(uint32_t burst_count, Duration refill_interval)
    : refill_interval_(refill_interval), burst_window_(refill_interval * (burst_count - 1)) {
  TRACKSPLIT_CHECK(burst_count > 0 && refill_interval >= Duration{});
}

Instant RetryBudget::get_token_time(Instant time) const {
  return full_time_ <= time + burst_window_ ? time : full_time_ - burst_window_;
}

bool RetryBudget::take_token(Instant now) {
  if (get_token_time(now) > now) return false;
  full_time_ = std::max(full_time_, now) + refill_interval_;
  return true;
}

RetryPolicy::RetryPolicy(const RetryOptions& options)
    : options_(options),
      budget_(options.burst_count, options.refill_interval),
      attempt_timeout_(options.min_attempt_timeout) {
  TRACKSPLIT_CHECK(options.min_backoff > Duration{} && options.min_backoff <= options.max_backoff);
  TRACKSPLIT_CHECK(options.min_attempt_timeout <= options.max_attempt_timeout);
}

Instant RetryPolicy::schedule_retry(Instant now, uint64_t random, Duration retry_after) {
  retry_after = std::clamp(retry_after, Duration{}, max_retry_after);
  const Duration delay = std::max(backoff_ - draw_jitter(random, backoff_ / 2),
                                  retry_after + draw_jitter(random, retry_after / 2));
  backoff_ = std::clamp(2 * backoff_, options_.min_backoff, options_.max_backoff);
  ++failure_count_;

  Instant time = budget_.get_token_time(now + delay);
  // Clients that emptied their budgets together would otherwise retry together.
  if (time > now + delay) time += draw_jitter(random, options_.refill_interval / 2);
  budget_.take_token(time);
  return time;
}

Instant RetryPolicy::get_attempt_deadline(Instant progress_time) const {
  return progress_time + attempt_timeout_;
}

void RetryPolicy::record_timeout() {
  attempt_timeout_ = std::min(2 * attempt_timeout_, options_.max_attempt_timeout);
}

void RetryPolicy::record_success() {
  backoff_ = {};
  attempt_timeout_ = options_.min_attempt_timeout;
  failure_count_ = 0;
}

}  // namespace tracksplit
