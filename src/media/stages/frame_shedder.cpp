#include "media/stages/frame_shedder.h"

#include <algorithm>
#include <utility>

namespace tracksplit {
namespace {

/// A stage with a backlog must gain this share of real time, so that a backlog of unknown size drains.
constexpr int catch_up_percent = 20;
/// One long stall is no lack of CPU time, so it takes this many slow frames to start an overload.
constexpr int min_slow_frame_count = 5;
/// During an overload the allowed lag is short, which spreads the shed frames evenly.
constexpr Duration overload_duration = 3s;
constexpr Duration max_picture_interval = 500ms;

}  // namespace

void FrameShedder::mark_caught_up() {
  start_time_.reset();
  previous_frame_.reset();
  lag_ = 0us;
}

bool FrameShedder::should_shed(SourceTime timestamp, Clock::time_point now) {
  if (max_latency_ == 0us) return false;
  const Duration overload_lag = max_latency_ * 2 / 5;
  // After so slow a start, the track is about to fall back unless this lease catches up at once.
  if (const auto time = std::exchange(start_time_, std::nullopt);
      time && now - *time > max_latency_ * 3 / 2) {
    lag_ = std::chrono::duration_cast<Duration>(now - *time);
    overload_end_ = timestamp + overload_duration;
  }
  const bool is_overloaded = timestamp < overload_end_;
  if (previous_frame_) {
    const Duration step = std::chrono::duration_cast<Duration>(now - previous_frame_->time) -
                          (timestamp - previous_frame_->timestamp) * (100 - catch_up_percent) / 100;
    lag_ = std::max(lag_ + (is_overloaded ? step : std::min(step, overload_lag / min_slow_frame_count)), 0us);
  }
  previous_frame_ = {timestamp, now};
  const bool is_late = lag_ >= (is_overloaded ? overload_lag / min_slow_frame_count : overload_lag);
  if (is_late) overload_end_ = timestamp + overload_duration;
  if (is_late && timestamp < processed_time_ + max_picture_interval) return true;
  processed_time_ = timestamp;
  return false;
}

}  // namespace tracksplit
