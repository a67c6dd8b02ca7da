#pragma once

#include <vector>

#include "base/core/unit.h"

namespace tracksplit {

/// The video frames of one session since its last known keyframe: what a decoder needs before the next frame.
/// They may be added in any order, as the parts of a group of pictures arrive from several ingests.
class ReferenceFrames {
 public:
  /// Drops a frame beyond max_gop_frame_count or max_gop_size.
  void add_frame(const Unit& frame);
  /// True if the frames start with a keyframe and are consecutive up to the one before `sequence`.
  bool is_complete_before(uint64_t sequence) const;
  /// In sequence order.
  const std::vector<Unit>& get_frames() const { return frames_; }

 private:
  std::vector<Unit> frames_;
  size_t total_size_ = 0;
};

}  // namespace tracksplit
