#include "base/core/reference_frames.h"

#include <algorithm>

namespace tracksplit {
namespace {

bool is_keyframe(const Unit& frame) { return frame.has_flag(unit_flags::keyframe); }

}  // namespace

void ReferenceFrames::add_frame(const Unit& frame, Duration history_duration) {
  const auto find_position = [&] {
    return std::ranges::lower_bound(frames_, frame.sequence, {}, &Unit::sequence);
  };
  const auto position = find_position();
  if (position != frames_.end() && position->sequence == frame.sequence) return;
  const bool may_be_obsolete = position == frames_.begin();
  total_size_ += frame.payload.size();
  frames_.insert(position, frame);
  if (history_duration > 0us || may_be_obsolete || is_keyframe(frame)) drop_obsolete_frames(history_duration);
  while (frames_.size() > max_gop_frame_count || total_size_ > max_gop_size) {
    if (const auto next = std::find_if(frames_.begin() + 1, frames_.end(), is_keyframe);
        next != frames_.end()) {
      erase_frames(frames_.begin(), next);
    } else {
      erase_frames(find_position(), find_position() + 1);
    }
  }
}

void ReferenceFrames::remove_frames_from(uint64_t sequence) {
  erase_frames(std::ranges::lower_bound(frames_, sequence, {}, &Unit::sequence), frames_.end());
}

std::span<const Unit> ReferenceFrames::find_frames_before(uint64_t sequence) const {
  auto first = frames_.end();
  while (first != frames_.begin() && std::prev(first)->sequence + 1 == sequence)
    sequence = (--first)->sequence;
  return {std::find_if(first, frames_.end(), is_keyframe), frames_.end()};
}

void ReferenceFrames::drop_obsolete_frames(Duration history_duration) {
  const auto first = std::find_if(frames_.rbegin(), frames_.rend(), [&](const Unit& frame) {
    return is_keyframe(frame) && frame.timestamp + history_duration <= frames_.back().timestamp;
  });
  if (first != frames_.rend()) erase_frames(frames_.begin(), std::prev(first.base()));
}

void ReferenceFrames::erase_frames(Iterator first, Iterator end) {
  for (const Unit& frame : std::span(first, end)) total_size_ -= frame.payload.size();
  frames_.erase(first, end);
}

}  // namespace tracksplit
