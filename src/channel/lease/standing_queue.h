#pragma once

#include <algorithm>

#include "channel/lease/lease_timing.h"

namespace tracksplit {

/// Detects that a lane's frames keep waiting for a core: its processor has a backlog that does not drain, or
/// the frames of its other lanes arrive at the same moment. A move to another processor cures both.
class StandingQueue {
 public:
  /// `wait_time` is the latency beyond that of the stage itself, and `interval` is the nominal time between
  /// two results.
  void add_result(Duration wait_time, Duration max_wait_time, Duration interval) {
    claim_delay_ = std::max(2 * interval - 4 * wait_time, 0us);
    if (wait_time > max_wait_time) {
      delayed_count_ = std::min(delayed_count_ + 1, min_delayed_count);
    } else {
      delayed_count_ = 0;
      move_interval_ = std::max(move_interval_ - interval, LeaseTiming::speculation_interval);
    }
  }
  bool should_move(Instant now) const {
    return delayed_count_ == min_delayed_count && now >= next_move_time_;
  }
  /// The longer a lane's frames wait, the sooner it claims free capacity, so that the most delayed one gets
  /// it.
  Duration get_claim_delay() const { return claim_delay_; }
  /// Moves that do not help become rare: the cause may be the network, or a stage that declares too little.
  void add_move(Instant now) {
    delayed_count_ = 0;
    next_move_time_ = now + move_interval_;
    move_interval_ = std::min(2 * move_interval_, max_move_interval);
  }

 private:
  static constexpr int min_delayed_count = 3;
  static constexpr Duration max_move_interval = 64 * LeaseTiming::speculation_interval;

  int delayed_count_ = 0;
  Duration claim_delay_{};
  Duration move_interval_ = LeaseTiming::speculation_interval;
  Instant next_move_time_;
};

}  // namespace tracksplit
