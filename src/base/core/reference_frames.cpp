#include "base/core/reference_frames.h"

#include <algorithm>

namespace tracksplit {

void ReferenceFrames::add_frame(const Unit& frame) {
  auto position = std::ranges::lower_bound(frames_, frame.sequence, {}, &Unit::sequence);
  if (position != frames_.end() &&
      (position->sequence == frame.sequence || position->has_flag(unit_flags::keyframe)))
    return;
  if (frame.has_flag(unit_flags::keyframe)) {
    for (auto obsolete = frames_.begin(); obsolete != position; ++obsolete)
      total_size_ -= obsolete->payload.size();
    position = frames_.erase(frames_.begin(), position);
  }
  if (frames_.size() == max_gop_frame_count || total_size_ + frame.payload.size() > max_gop_size) return;
  total_size_ += frame.payload.size();
  frames_.insert(position, frame);
}

bool ReferenceFrames::is_complete_before(uint64_t sequence) const {
  return !frames_.empty() && frames_.front().has_flag(unit_flags::keyframe) &&
         frames_.back().sequence + 1 == sequence && frames_.front().sequence + frames_.size() == sequence;
}

}  // namespace tracksplit
