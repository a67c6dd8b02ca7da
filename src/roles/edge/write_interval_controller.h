#pragma once

#include "roles/edge/edge_options.h"

namespace tracksplit {

/// Sets how long an edge may hold bundles to put several in one write: `write_interval`, or up to
/// `max_adaptive_write_interval` while its event loop would otherwise be saturated.
class WriteIntervalController {
 public:
  WriteIntervalController(Runtime& runtime, const EdgeOptions& options);

  Duration get_interval() const { return interval_; }
  /// Frees processor time at once, instead of when the loop is late.
  void maximize_interval() { change_interval(options_.max_adaptive_write_interval); }

 private:
  /// Of the latest attempt at a shorter interval.
  enum class ProbeState : uint8_t { none, running, failed };

  void adjust_interval();
  void increase_interval(Duration increase);
  void change_interval(Duration change);

  Runtime& runtime_;
  const EdgeOptions& options_;
  Duration interval_;
  Instant last_change_time_;
  Instant last_unsaturated_time_;
  /// How long an interval is kept before a shorter one is tried.
  Duration probe_delay_;
  ProbeState probe_state_ = ProbeState::none;
  PeriodicTimer timer_;
};

}  // namespace tracksplit
