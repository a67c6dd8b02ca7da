#pragma once

#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

/// Puts silence in place of Opus packets that are lost or were never sent. The converter would otherwise
/// restart its encoder at each gap, and players, which count samples, would drift from the video.
class OpusGapFiller {
 public:
  /// A longer pause stays a gap, which the cluster has logged by then.
  static constexpr Duration max_filled_gap = 1s;

  explicit OpusGapFiller(MediaFrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  /// Drops a packet without a valid duration.
  void add_packet(Bytes payload, Duration time);

 private:
  void emit_packet(Bytes payload, Duration time, Duration duration);

  MediaFrameHandler on_frame_;
  std::optional<Duration> end_time_;
};

}  // namespace tracksplit::whip
