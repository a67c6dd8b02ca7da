#include "media/gateway/cadence.h"

#include <algorithm>

#include "base/core/unit.h"

namespace tracksplit {
namespace {

constexpr int64_t window_frame_count = 64;
/// Until then the jitter is unknown.
constexpr int64_t min_measured_frame_count = 16;
constexpr Duration initial_tolerance = 150ms;
/// Uniform jitter spans four times its mean distance; the rest covers the error of that mean.
constexpr int jitter_span_factor = 5;
/// RTMP's timestamps are whole milliseconds.
constexpr Duration max_rounding_error = 2ms;
/// The times of a variable frame rate are correct, so they move only this far.
constexpr Duration max_smoothing = max_skew / 4;

/// Lost frames make a step a multiple of its neighbour, which is no jitter.
bool is_multiple(Duration first, Duration second) {
  const auto [shorter, longer] = std::minmax(first, second);
  const int64_t factor = shorter > 4 * max_rounding_error ? (longer + shorter / 2) / shorter : 1;
  return abs(longer - factor * shorter) <= max_rounding_error * (factor + 1) / 2;
}

}  // namespace

void Cadence::add_time(Duration time) {
  const Duration deviation = time - get_next_time();
  const Duration step = time - std::exchange(last_time_, time);
  const bool is_irregular = !is_multiple(step, std::exchange(last_step_, step));
  if (++frame_count_ > 2) {
    const int64_t averaged_count = std::min(frame_count_ - 2, window_frame_count);
    jitter_ += (std::min(abs(deviation), max_skew) - jitter_) / averaged_count;
    irregular_fraction_ += ((is_irregular ? 1 : 0) - irregular_fraction_) / averaged_count;
  }
  const bool fits =
      interval_frame_count_ == 1 || abs(deviation) <= std::max(max_skew / 2, jitter_span_factor * jitter_);
  if (frame_count_ == 1 || !fits) {
    // One gap moves only the phase. Another soon after it shows that the interval has changed.
    if (phase_frame_count_ < min_measured_frame_count / 2) interval_frame_count_ = 1;
    phase_frame_count_ = 1;
    fitted_time_ = time;
    return;
  }
  // With these gains an alpha-beta filter equals the least-squares line through `count` frames.
  const int64_t count = std::min(++interval_frame_count_, window_frame_count);
  const double phase_gain =
      std::max(2.0 * (2 * count - 1) / (count * (count + 1)), 1.0 / ++phase_frame_count_);
  fitted_time_ = get_next_time() + round<Duration>(deviation * phase_gain);
  interval_ = std::max(interval_ + deviation * 6 / (count * (count + 1)), 0us);
}

Duration Cadence::get_smoothed_time() const {
  if (!is_established() || irregular_fraction_ < 0.5) return last_time_;
  return std::clamp(fitted_time_, last_time_ - max_smoothing, last_time_ + max_smoothing);
}

bool Cadence::is_established() const { return interval_frame_count_ >= min_measured_frame_count; }

Duration Cadence::get_tolerance() const {
  if (frame_count_ < min_measured_frame_count) return initial_tolerance;
  // A fit of few frames has as much jitter as they have.
  const Duration span = jitter_span_factor * jitter_;
  return std::max(max_skew / 2, phase_frame_count_ < min_measured_frame_count ? span : span / 2);
}

Cadence::Run Cadence::measure_run(std::span<const Duration> times) const {
  Duration sum{};
  int64_t count = 1;
  for (; count < std::ssize(times); ++count) {
    const Duration deviation = times[count] - times[0] - count * interval_;
    // The mean of few frames may lie at an edge of the jitter.
    const Duration max_deviation = jitter_span_factor * jitter_ * (count + 2) / (2 * count + 1);
    // The jitter is an estimate, so a frame that keeps most of the step gets more tolerance.
    const Duration tolerance =
        std::clamp(abs(times[0] - get_next_time()) / 3, max_deviation, max_deviation * 3 / 2);
    if (abs(deviation - sum / count) > tolerance + max_rounding_error) break;
    sum += deviation;
  }
  return {times[0] - get_next_time() + sum / count, count};
}

}  // namespace tracksplit
