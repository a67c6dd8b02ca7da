#pragma once

#include <deque>

#include "base/core/unit.h"
#include "media/h264/sequence_parameters.h"

namespace tracksplit {

/// The frames that a player has decoded since the last keyframe, from which a still picture is continued.
class PictureHistory {
 public:
  /// In decode order. A keyframe replaces the history.
  void add_frame(const Unit& frame);

  /// Returns a frame that repeats the picture at the last frame's timestamp; empty if the video is malformed.
  const Bytes& get_repeat_frame();
  /// The frames bring a decoder in any state to the current one, and none of them is still to be shown.
  bool can_replay() const;
  const std::deque<Unit>& get_frames() const { return frames_; }

 private:
  Bytes build_repeat_frame() const;

  std::optional<h264::SequenceParameters> parameters_;
  /// Only the most recent ones, if the group of pictures is large.
  std::deque<Unit> frames_;
  size_t byte_count_ = 0;
  bool starts_with_idr_ = false;
  std::optional<Bytes> repeat_frame_;
};

inline SourceTime get_presentation_time(const Unit& frame) {
  return frame.timestamp + Duration(frame.presentation_offset_us);
}

}  // namespace tracksplit
