#pragma once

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
    suspended_time_ =
        node_ != NodeId::none ? suspended_time_ + elapsed : std::max(suspended_time_ - elapsed / 2, 0us);
    node_ = node;
    is_active_ = is_active_ || node != NodeId::none;
  }
  /// Ends the suspension if the cutoff allows it, and `lateness` leaves the unit time to be processed.
  bool try_resume(Duration lateness) {
    is_active_ = node_ != NodeId::none || lateness > max_output_delay / 2;
    return !is_active_;
  }

  /// It stays active beyond the cutoff, until a unit at which decoding can start.
  bool is_active() const { return is_active_; }
  bool has_expired() const { return node_ != NodeId::none && suspended_time_ >= max_suspension_time; }
  NodeId get_node() const { return node_; }

 private:
  NodeId node_ = NodeId::none;
  bool is_active_ = false;
  Instant update_time_;
  Duration suspended_time_{};
};

}  // namespace tracksplit
