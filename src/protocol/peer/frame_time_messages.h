#pragma once

#include "base/core/frame_samples.h"
#include "base/wire/frame.h"

namespace tracksplit {

inline constexpr Duration frame_time_report_interval = 2s;

/// A FrameSample, taken `age` before its report was sent.
struct ReportedSample {
  FramePoint point = FramePoint::published;
  ChannelId channel = ChannelId::none;
  SourceTime timestamp;
  Duration age{};
};

/// To the active coordinator, from a node that has recorded something since its last report.
struct ReportFrameTimes {
  static constexpr MessageType type = 298;
  /// The sender's monotonic clock.
  Duration send_time{};
  std::vector<ReportedSample> samples;
  std::vector<LateFrames> late_frames;
};

}  // namespace tracksplit
