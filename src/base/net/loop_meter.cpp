#include "base/net/loop_meter.h"

#include <algorithm>
#include <utility>

namespace tracksplit {
namespace {

constexpr Duration min_window_length = 100ms;
/// One long pause must not look like lasting overload.
constexpr Duration max_lag_sample = 40ms;
/// A starved loop is busy for more than this share of a window, and runs for less than this share of that.
constexpr double starvation_share = 2.0 / 3;
constexpr Duration min_counted_pause = 10ms;

}  // namespace

void LoopMeter::add_late_wakeup(Duration lateness) {
  wakeup_lateness_ += lateness;
  window_off_cpu_time_ += lateness;
  if (lateness > min_counted_pause) paused_time_ += lateness;
}

Duration LoopMeter::take_off_cpu_time() {
  const Duration previous_cpu_time = std::exchange(cpu_time_, read_cpu_time_());
  const Duration off_cpu_time = std::exchange(unread_busy_time_, 0us) - (cpu_time_ - previous_cpu_time);
  window_off_cpu_time_ += off_cpu_time;
  return off_cpu_time;
}

void LoopMeter::add_iteration(Instant start, Instant end, bool has_unread_input) {
  unread_busy_time_ += end - start;
  // Reading the CPU time is a system call, so only a long iteration pays for it.
  if (end - start > min_counted_pause) {
    const Duration pause = std::min(take_off_cpu_time(), end - start);
    if (pause > min_counted_pause) paused_time_ += pause;
  }
  const Duration busy_time = end - start + std::exchange(wakeup_lateness_, 0us);
  window_busy_time_ += busy_time;
  // The events that arrive until the loop has read all input wait for half of that time on average.
  backlog_time_ += busy_time;
  window_wait_sum_ += busy_time.count() * std::min(backlog_time_ / 2, max_lag_sample);
  if (!has_unread_input) backlog_time_ = {};
  const Duration window_length = end - window_start_;
  if (window_length < min_window_length) return;

  const float busy_share =
      static_cast<float>(window_busy_time_.count()) / static_cast<float>(window_length.count());
  utilization_ = utilization_ + (busy_share - utilization_) / 4;
  lag_ += (window_wait_sum_ / window_length.count() - lag_) / 4;
  take_off_cpu_time();
  const bool is_window_starved =
      busy_share > starvation_share && window_off_cpu_time_ > (1 - starvation_share) * window_busy_time_;
  if (is_window_starved || starved_window_count_ < 0) {
    starved_window_count_ = std::min(starved_window_count_ + 1, max_window_count);
  } else if (starved_window_count_ > 0) {
    --starved_window_count_;
  }
  window_start_ = end;
  window_busy_time_ = window_off_cpu_time_ = window_wait_sum_ = {};
}

}  // namespace tracksplit
