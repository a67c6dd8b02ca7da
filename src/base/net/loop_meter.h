#pragma once

#include <atomic>
#include <functional>

#include "base/core/time.h"

namespace tracksplit {

/// Measures the load of an event loop. Runtime documents the figures.
class LoopMeter {
 public:
  /// `read_cpu_time` returns the CPU time of the loop's thread.
  LoopMeter(Instant now, std::function<Duration()> read_cpu_time)
      : read_cpu_time_(std::move(read_cpu_time)), window_start_(now) {}

  /// The next iteration starts `lateness` after it was due. Input has waited meanwhile, as in an iteration.
  void add_late_wakeup(Duration lateness);
  /// The loop was busy from `start` to `end`.
  void add_iteration(Instant start, Instant end, bool has_unread_input);
  /// The loop has not run at all for a long time. The backlog of a pause is no sign of starvation.
  void add_pause() { starved_window_count_ = -max_window_count; }

  /// Any thread may call it.
  float get_utilization() const { return utilization_; }
  Duration get_lag() const { return lag_; }
  Duration get_paused_time() const { return paused_time_; }
  bool is_starved() const { return starved_window_count_ >= 2; }

 private:
  static constexpr int max_window_count = 4;

  /// Returns the busy time since the previous call during which the thread did not run.
  Duration take_off_cpu_time();

  std::function<Duration()> read_cpu_time_;
  Instant window_start_;
  Duration window_off_cpu_time_{};
  Duration window_busy_time_{};
  Duration window_wait_sum_{};
  /// The busy time since the loop last read all input.
  Duration backlog_time_{};
  Duration lag_{};
  Duration wakeup_lateness_{};
  Duration paused_time_{};
  /// The latest reading of the CPU time, and the busy time since.
  Duration cpu_time_{};
  Duration unread_busy_time_{};
  std::atomic<float> utilization_ = 0;
  /// Counts up for a starved window and down for any other.
  int starved_window_count_ = 0;
};

}  // namespace tracksplit
