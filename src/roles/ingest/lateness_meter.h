#pragma once

#include <algorithm>
#include <deque>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// How late one channel is at one node. A speed is source time per real time: below 1, it falls behind.
struct LatenessSample {
  Duration lateness{};
  /// Over LatenessMeter::window, and over its last third.
  double speed = 1;
  double recent_speed = 1;
  /// The part of `lateness` that a unit has spent beyond the ingest.
  Duration in_flight_time{};
  /// The channel's leader acknowledges nothing, so only `lateness` is meaningful.
  bool is_blocked = false;
  bool waits_for_disk = false;
  /// See PauseAllowance.
  Duration pause_allowance{};
  /// The meter is younger than LatenessMeter::window, so `speed` is 1 whatever the channel does.
  bool lacks_speed = false;
};

/// Derives the speeds of one channel from its successive latenesses.
class LatenessMeter {
 public:
  /// Several commits of an overloaded merger, and yet early enough to suspend channels in time.
  static constexpr Duration window = 2 * max_commit_queue_time;

  /// `served_time` is the total source time of the units that have passed. The units of a burst have the same
  /// age, so their lateness grows even while they pass faster than real time.
  LatenessSample add_lateness(Duration lateness, Instant now, Duration served_time = {}) {
    history_.push_back({now, lateness, served_time});
    while (history_.size() > 2 && now - history_[1].time >= window) history_.pop_front();
    return {.lateness = lateness,
            .speed = compute_speed(window),
            .recent_speed = compute_speed(window / 3),
            .lacks_speed = now - history_.front().time < window};
  }

 private:
  struct Entry {
    Instant time;
    Duration lateness{};
    Duration served_time{};
  };

  double compute_speed(Duration duration) const {
    const Entry& last = history_.back();
    const auto first = std::find_if(history_.rbegin(), history_.rend(),
                                    [&](const Entry& entry) { return last.time - entry.time >= duration; });
    if (first == history_.rend()) return 1;
    const Duration elapsed = last.time - first->time;
    const Duration progress =
        std::max(elapsed - (last.lateness - first->lateness), last.served_time - first->served_time);
    return to_seconds(progress) / to_seconds(elapsed);
  }

  std::deque<Entry> history_;
};

}  // namespace tracksplit
