#pragma once

#include <cstdint>

#include "base/core/timing.h"

namespace tracksplit {

/// A token bucket that starts full: `burst_count` tokens at once, then one per `refill_interval`.
class RetryBudget {
 public:
  RetryBudget(uint32_t burst_count, Duration refill_interval);

  /// Returns the earliest time, not before `time`, at which a token is available.
  Instant get_token_time(Instant time) const;
  /// Takes a token if one is available at `now`.
  bool take_token(Instant now);

 private:
  Duration refill_interval_;
  /// The time that all tokens but one take to refill.
  Duration burst_window_;
  /// When the bucket is full again.
  Instant full_time_ = Instant::min();
};

struct RetryOptions {
  /// The first retry is immediate. The second waits for half to all of this, which then doubles.
  Duration min_backoff = default_timing.get_min_jitter();
  Duration max_backoff = default_timing.get_reply_timeout();
  /// The time without progress after which an attempt is abandoned. It doubles with each timeout, up to
  /// `max_attempt_timeout`, so that a client eventually waits as long as a busy server needs.
  Duration min_attempt_timeout = default_timing.get_operation_timeout();
  Duration max_attempt_timeout = 4 * default_timing.get_operation_timeout();
  /// The budget that retries and hedges share. A success does not refill it, so it also bounds a client whose
  /// connections succeed and fail at once.
  uint32_t burst_count = 8;
  Duration refill_interval = default_timing.silence_timeout;
};

/// Decides when one client retries, hedges and gives up an attempt. A slow attempt may get a hedge beside it,
/// but it ends only when it fails, when another attempt succeeds, or at get_attempt_deadline. A client that
/// leaves earlier makes a busy server spend its time on peers that have left.
class RetryPolicy {
 public:
  /// The longest `retry_after` that is honored.
  static constexpr Duration max_retry_after = 60s;

  explicit RetryPolicy(const RetryOptions& options = {});

  /// Records a failure, takes a token, and returns when the next attempt starts. `random` is uniformly
  /// distributed. `retry_after` is the server's request, which is extended by up to a half.
  Instant schedule_retry(Instant now, uint64_t random, Duration retry_after = {});
  /// Takes a token for an attempt beside the present ones. If there is none, see get_hedge_time.
  bool try_hedge(Instant now) { return budget_.take_token(now); }
  /// Returns the earliest time, not before `time`, at which try_hedge succeeds.
  Instant get_hedge_time(Instant time) const { return budget_.get_token_time(time); }
  /// `progress_time` is when the attempt started or last received anything.
  Instant get_attempt_deadline(Instant progress_time) const;
  /// An attempt has reached its deadline. Call schedule_retry as well.
  void record_timeout();
  /// Resets the backoff and the attempt timeout.
  void record_success();

  /// The calls of schedule_retry since the last success.
  uint32_t get_failure_count() const { return failure_count_; }

 private:
  RetryOptions options_;
  RetryBudget budget_;
  Duration backoff_{};
  Duration attempt_timeout_;
  uint32_t failure_count_ = 0;
};

}  // namespace tracksplit
