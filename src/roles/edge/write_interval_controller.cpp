#include "roles/edge/write_interval_controller.h"

#include <algorithm>

#include "base/core/load_level.h"

namespace tracksplit {
namespace {

/// A little more than a frame at 30 frames/s.
constexpr Duration interval_step = 35ms;
constexpr Duration sampling_interval = 100ms;
/// The loop's utilization takes about this long to follow a step, or to forget a burst.
constexpr Duration settling_time = 500ms;
/// With less lag, a step would add more delay than it removes.
constexpr Duration high_lag = 8ms;
constexpr Duration min_probe_delay = settling_time;
constexpr Duration max_probe_delay = 16s;
/// Saturation this soon after a probe counts as its failure.
constexpr Duration probe_duration = 2s;

/// A futile probe delays every viewer. Writes may be most of the work, and one write of two frames then costs
/// about two thirds of two writes.
bool may_fit_shorter_interval(Duration interval, float utilization) {
  constexpr float max_utilization = 0.95F;
  const auto step_count = static_cast<float>(std::max<int64_t>(interval / interval_step, 1));
  return utilization * (1 + 0.5F / step_count) < max_utilization;
}

}  // namespace

WriteIntervalController::WriteIntervalController(Runtime& runtime, const EdgeOptions& options)
    : runtime_(runtime),
      options_(options),
      interval_(options.write_interval),
      last_change_time_(runtime.now()),
      last_unsaturated_time_(runtime.now()),
      probe_delay_(min_probe_delay),
      timer_(runtime, sampling_interval, [this] { adjust_interval(); }) {}

void WriteIntervalController::adjust_interval() {
  const Instant now = runtime_.now();
  const float utilization = runtime_.get_utilization();
  const Duration change_age = now - last_change_time_;
  if (change_age >= (probe_state_ == ProbeState::running ? probe_duration : settling_time))
    probe_state_ = ProbeState::none;
  if (compute_load_level(utilization) > 0.5F && runtime_.get_lag() > high_lag) {
    const bool is_late = runtime_.get_lag() > interval_step / 2;
    // The interval before a probe was sufficient, and gets time to catch up. Otherwise bundles that are late
    // already lose little by being held.
    if (is_late && probe_state_ == ProbeState::running) return increase_interval(interval_step);
    if (is_late && probe_state_ == ProbeState::none)
      return increase_interval(options_.max_adaptive_write_interval);
    if (std::min(change_age, now - last_unsaturated_time_) >= settling_time) increase_interval(interval_step);
    return;
  }
  last_unsaturated_time_ = now;
  const bool is_idle = is_loop_idle(utilization);
  if (is_idle || (interval_ == options_.write_interval && change_age >= probe_duration))
    probe_delay_ = min_probe_delay;
  // The remaining utilization may not come from writes at all, so only a probe shows whether they need
  // holding.
  if (interval_ == options_.write_interval || change_age < probe_delay_ ||
      !may_fit_shorter_interval(interval_, utilization))
    return;
  probe_state_ = ProbeState::running;
  change_interval(-interval_step);
}

void WriteIntervalController::increase_interval(Duration increase) {
  const bool has_probe_failed = probe_state_ == ProbeState::running;
  probe_state_ = has_probe_failed ? ProbeState::failed : ProbeState::none;
  if (has_probe_failed) probe_delay_ = std::min(4 * probe_delay_, max_probe_delay);
  change_interval(increase);
}

void WriteIntervalController::change_interval(Duration change) {
  interval_ =
      std::max(options_.write_interval, std::min(interval_ + change, options_.max_adaptive_write_interval));
  last_change_time_ = runtime_.now();
}

}  // namespace tracksplit
