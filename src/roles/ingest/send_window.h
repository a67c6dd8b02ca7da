#pragma once

#include <deque>

#include "base/core/time.h"

namespace tracksplit {

/// Limits a stream's unacknowledged units to what its mergers commit within a target delay. An
/// acknowledgement needs the leader's loop, a follower's loop and two disks, so it measures the slowest of
/// them.
class SendWindow {
 public:
  struct Options {
    Duration target_delay{};
    size_t min_unit_count = 1;
  };

  void set_options(const Options& options) { options_ = options; }
  bool can_send(size_t in_flight_count) const {
    return in_flight_count < options_.min_unit_count || static_cast<double>(in_flight_count) < unit_limit_;
  }
  /// `in_flight_count` includes this unit.
  void record_send(size_t in_flight_count, Instant now) { sends_.push_back({now, in_flight_count}); }
  /// All but the last `in_flight_count` units are acknowledged.
  void record_acknowledgement(size_t in_flight_count, Instant now);

 private:
  struct Send {
    Instant time;
    size_t in_flight_count = 0;
  };

  Options options_;
  /// Starts small, because a backlog is already in flight. The first timely acknowledgement raises it.
  double unit_limit_ = 4;
  std::deque<Send> sends_;
};

}  // namespace tracksplit
