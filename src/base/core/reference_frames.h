#pragma once

#include <span>
#include <vector>

#include "base/core/channel_config.h"
#include "base/core/unit.h"

namespace tracksplit {

/// A stage's result may depend on the pictures of this much earlier video. It covers the 600 ms for which
/// face blur follows a lost face, and the interval of its scans.
constexpr Duration get_video_history_duration(MediaFormat format) {
  return format == MediaFormat::h264_aac ? 750ms : 0ms;
}

/// The video frames of one session that a decoder and a stage need before the next frame. They may be added
/// in any order, as the parts of a group of pictures arrive from several ingests.
class ReferenceFrames {
 public:
  /// Keeps the frames since the last keyframe that is `history_duration` older than the newest frame. Beyond
  /// max_gop_frame_count or max_gop_size, it drops the earlier groups of pictures, or else `frame`.
  void add_frame(const Unit& frame, Duration history_duration = 0us);
  void remove_frames_from(uint64_t sequence);
  /// Returns the longest run of consecutive frames from a keyframe to the one before `sequence`.
  std::span<const Unit> find_frames_before(uint64_t sequence) const;
  bool is_complete_before(uint64_t sequence) const { return !find_frames_before(sequence).empty(); }
  /// In sequence order.
  const std::vector<Unit>& get_frames() const { return frames_; }

 private:
  using Iterator = std::vector<Unit>::const_iterator;

  void drop_obsolete_frames(Duration history_duration);
  void erase_frames(Iterator first, Iterator end);

  std::vector<Unit> frames_;
  size_t total_size_ = 0;
};

}  // namespace tracksplit
