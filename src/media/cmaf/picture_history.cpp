#include "media/cmaf/picture_history.h"

#include <algorithm>
#include <tuple>

#include "media/h264/repeat_frame.h"

namespace tracksplit {
namespace {

/// These bound the memory, and what a replay adds to each segment and to a player's decoding work.
constexpr size_t max_frame_count = 300;
constexpr size_t max_byte_count = 2 * max_payload_size;

}  // namespace

void PictureHistory::add_frame(const Unit& frame) {
  if (frame.has_flag(unit_flags::keyframe)) {
    *this = {};
    parameters_ = h264::parse_sequence_parameters(frame.payload);
    starts_with_idr_ =
        parameters_ &&
        h264::parse_frame_header(*parameters_, frame.payload).value_or(h264::FrameHeader{}).is_idr;
  }
  repeat_frame_.reset();
  frames_.push_back(frame);
  byte_count_ += frame.payload.size();
  for (; frames_.size() > max_frame_count || byte_count_ > max_byte_count; frames_.pop_front()) {
    byte_count_ -= frames_.front().payload.size();
    starts_with_idr_ = false;
  }
}

const Bytes& PictureHistory::get_repeat_frame() {
  if (!repeat_frame_) repeat_frame_ = build_repeat_frame();
  return *repeat_frame_;
}

bool PictureHistory::can_replay() const {
  return starts_with_idr_ && std::ranges::all_of(frames_, [this](const Unit& frame) {
           return get_presentation_time(frame) <= frames_.back().timestamp;
         });
}

Bytes PictureHistory::build_repeat_frame() const {
  if (!parameters_) return {};
  h264::RepeatContext context;
  std::optional<SourceTime> shown_time;
  std::optional<SourceTime> source_time;
  for (const Unit& frame : frames_) {
    const std::optional<h264::FrameHeader> header = h264::parse_frame_header(*parameters_, frame.payload);
    if (!header) continue;
    if (header->is_reference) context.last_reference = *header;
    // With B-frames, the decoder may already hold a picture from after the pause.
    const SourceTime time = get_presentation_time(frame);
    if (time > frames_.back().timestamp) continue;
    if (time > shown_time) std::tie(shown_time, context.last_shown) = std::pair(time, *header);
    if (header->is_reference && time > source_time)
      std::tie(source_time, context.source) = std::pair(time, *header);
  }
  return source_time ? Bytes::copy_from(h264::build_repeat_frame(*parameters_, context)) : Bytes();
}

}  // namespace tracksplit
