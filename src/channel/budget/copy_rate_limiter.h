#pragma once

#include "base/core/time.h"

namespace tracksplit {

/// Limits the bytes that a node sends for copies of logs. The capacity of its link is unknown, so the limit
/// falls to half of the measured rate when the network is congested, and then doubles every few seconds. A
/// queue shows too late to start each chunk by it: the link would be full all the time.
class CopyRateLimiter {
 public:
  void update_limit(Instant now, bool is_congested);
  bool has_capacity() const { return balance_ > 0 || bytes_per_second_ == max_bytes_per_second; }
  /// The balance may become negative, which delays later copies.
  void record_sent_bytes(size_t size);

 private:
  /// Stands for no limit.
  static constexpr double max_bytes_per_second = 1e9;

  Instant update_time_;
  /// The limit does not fall again before the last decrease has taken effect.
  Instant next_decrease_time_;
  double bytes_per_second_ = max_bytes_per_second;
  /// In bytes.
  double balance_ = 0;
  /// A moving average.
  double sent_bytes_per_second_ = 0;
};

}  // namespace tracksplit
