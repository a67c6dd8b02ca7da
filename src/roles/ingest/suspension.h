#pragma once

#include <optional>

#include "base/core/timing.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// A channel ends when it has been suspended for this long.
inline constexpr Duration max_suspension_time = 5 * max_output_delay;

/// Decides which units of one publisher are forwarded. It performs no I/O.
class Suspension {
 public:
  /// `node` is the one whose cutoff suspends the channel, or none.
  void set_node(NodeId node, Instant now) {
    const Duration elapsed = now - std::exchange(update_time_, now);
    // A brief resumption does not restart the count, or a channel could be interrupted without end.
    suspended_time_ = is_active_ ? suspended_time_ + elapsed : std::max(suspended_time_ - elapsed, 0us);
    node_ = node;
    is_active_ = is_active_ || node != NodeId::none;
  }
  /// Continues the suspension of an earlier connection, which has lasted for `duration`.
  void inherit(Duration duration, Instant now) {
    is_active_ = true;
    suspended_time_ = inherited_time_ = duration;
    update_time_ = now;
  }
  /// Call it for each unit. A new connection may start with a backlog of unknown age, whose units would be
  /// late. It has ended when they no longer arrive faster than real time. If `is_reading_slow`, they may
  /// never do so, and the backlog is taken to be as long as the inherited suspension.
  void record_arrival(SourceTime timestamp, Instant now, bool is_reading_slow) {
    const Duration offset = now.time_since_epoch() - timestamp.time_since_epoch();
    if (!first_arrival_time_) {
      first_arrival_time_ = now;
      backlog_end_offset_ = offset - inherited_time_;
    } else if (now - *first_arrival_time_ > max_suspension_time) {
      return;
    } else if (offset > min_offset_ - backlog_interval / 2) {
      if (is_reading_slow && inherited_time_ > 0us && min_offset_ > backlog_end_offset_)
        min_resume_time_ = now + backlog_interval;
      return;
    }
    min_offset_ = offset;
    min_resume_time_ = now + backlog_interval;
  }
  /// Ends the suspension if the cutoff allows it, and `lateness` leaves the unit time to be processed.
  bool try_resume(Duration lateness, Instant now) {
    is_active_ = node_ != NodeId::none || lateness > max_output_delay / 2 || now < min_resume_time_;
    return !is_active_;
  }

  /// The suspension stays active beyond the cutoff, until a unit at which decoding can start.
  bool is_active() const { return is_active_; }
  bool has_expired() const { return node_ != NodeId::none && suspended_time_ >= max_suspension_time; }
  NodeId get_node() const { return node_; }

 private:
  /// A backlog lasts while the timestamps gain half of this time on the clock within it.
  static constexpr Duration backlog_interval = default_timing.get_reply_timeout();

  NodeId node_ = NodeId::none;
  bool is_active_ = false;
  Instant update_time_;
  std::optional<Instant> first_arrival_time_;
  /// Arrival time less timestamp, when that last fell by half of backlog_interval.
  Duration min_offset_{};
  Duration backlog_end_offset_{};
  Duration inherited_time_{};
  Instant min_resume_time_;
  Duration suspended_time_{};
};

}  // namespace tracksplit
