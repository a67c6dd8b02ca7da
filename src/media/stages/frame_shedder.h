#pragma once

#include <chrono>
#include <optional>

#include "base/core/time.h"

namespace tracksplit {

/// Lowers the frame rate of a video stage that cannot keep up with its input, before its results are so late
/// that the cluster withholds them.
class FrameShedder {
 public:
  using Clock = std::chrono::steady_clock;

  /// `max_latency` is the stage's. With zero, it never sheds a frame.
  FrameShedder(Duration max_latency, Clock::time_point start_time)
      : max_latency_(max_latency), start_time_(start_time) {}

  /// The stage has read all of its input.
  void mark_caught_up();
  /// Called for each live frame. Returns whether it should repeat the previous result.
  bool should_shed(SourceTime timestamp, Clock::time_point now);

 private:
  struct Frame {
    SourceTime timestamp;
    Clock::time_point time;
  };

  const Duration max_latency_;
  /// Empty once the stage has caught up, or has had a live frame.
  std::optional<Clock::time_point> start_time_;
  /// Empty if the stage has caught up since.
  std::optional<Frame> previous_frame_;
  /// How far the stage has fallen behind since it last caught up.
  Duration lag_{};
  SourceTime overload_end_ = SourceTime::min();
  SourceTime processed_time_ = SourceTime::min();
};

}  // namespace tracksplit
