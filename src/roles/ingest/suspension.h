#pragma once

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
    suspended_time_ = duration;
    update_time_ = now;
    // The publisher first resends its backlog, which would be late.
    min_resume_time_ = now + default_timing.get_reply_timeout();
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
  NodeId node_ = NodeId::none;
  bool is_active_ = false;
  Instant update_time_;
  Instant min_resume_time_;
  Duration suspended_time_{};
};

}  // namespace tracksplit
