#include "media/gateway/unit_builder.h"

#include <algorithm>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

/// The largest reordering that H.264 allows.
constexpr size_t max_waiting_frame_count = 16;
/// A pyramid of 15 B-frames reorders this many frames.
constexpr size_t usual_reorder_depth = 4;
/// Bounds the wait for the end of a long run of B-frames. Below the time after which a backup takes over.
constexpr Duration max_held_duration = 300ms;
/// Below the 1 s after which a merger takes video for silent and rejects the frames before the pause.
constexpr Duration video_pause_timeout = 850ms;
/// Separates frames whose timestamps repeat or go back.
constexpr Duration min_frame_step = 1ms;

}  // namespace

void UnitBuilder::add_frame(MediaFrame frame) {
  if (frame.source == Source::video) return add_video_frame(std::move(frame));
  const AacFormat format = parse_adts_header(frame.payload).value().format;
  audio_pause_start_.reset();
  if (!video_pause_start_) video_pause_start_ = frame.decode_time;
  if (frame.decode_time - *video_pause_start_ > video_pause_timeout) flush_video(frame.decode_time);
  waiting_packets_.push_back(std::move(frame.payload));
  audio_clock_.add_packet(frame.decode_time, AacFormat::frame_sample_count, format.get_sample_rate());
}

void UnitBuilder::flush() {
  flush_video(Duration::max());
  audio_clock_.flush();
}

void UnitBuilder::flush_video(Duration end_time) {
  while (!waiting_frames_.empty() && presentation_times_.top() <= end_time) rank_video_frame();
  emit_video_units();
}

void UnitBuilder::add_video_frame(MediaFrame frame) {
  const Duration decode_time = frame.decode_time;
  video_pause_start_.reset();
  if (!audio_pause_start_) audio_pause_start_ = decode_time;
  if (decode_time - *audio_pause_start_ > 2 * AudioClock::lookahead) audio_clock_.flush();

  presentation_times_.push(frame.get_presentation_time());
  min_composition_offset_ = std::min(min_composition_offset_, frame.composition_offset);
  if (frame.is_keyframe) keyframe_offset_ = frame.composition_offset;
  waiting_frames_.push_back({std::move(frame), keyframe_offset_});
  while (!waiting_frames_.empty() && is_first_rank_final(decode_time)) rank_video_frame();
}

bool UnitBuilder::is_first_rank_final(Duration decode_time) const {
  if (waiting_frames_.size() > max_waiting_frame_count) return true;
  const auto& [frame, keyframe_offset] = waiting_frames_.front();
  const Duration time = presentation_times_.top();
  // If the decode times lead, no later frame is presented before the latest is decoded.
  if (keyframe_offset > 0us && min_composition_offset_ == 0us) return time <= decode_time;
  // Otherwise a B-frame with a negative offset may still fill a gap in the presentation times.
  if (time <= frame.decode_time + keyframe_offset + frame_interval_ / 2) return true;
  return waiting_frames_.size() > usual_reorder_depth && time <= decode_time + min_composition_offset_;
}

void UnitBuilder::rank_video_frame() {
  MediaFrame frame = std::move(waiting_frames_.front().frame);
  waiting_frames_.pop_front();
  const Duration ranked_time = presentation_times_.top();
  presentation_times_.pop();
  const Duration timestamp =
      last_video_timestamp_ ? std::max(ranked_time, *last_video_timestamp_ + min_frame_step) : ranked_time;
  // A frame that would be shown out of sync is dropped, and with it those that may refer to it.
  has_keyframe_ = (has_keyframe_ || frame.is_keyframe) && timestamp - ranked_time < max_skew;
  if (!has_keyframe_) return emit_video_units();
  last_video_timestamp_ = timestamp;
  const Duration offset =
      std::clamp(frame.get_presentation_time() - ranked_time, -max_unit_duration, max_unit_duration);
  ranked_units_.push_back({.source = Source::video,
                           .flags = static_cast<uint8_t>((frame.is_keyframe ? unit_flags::keyframe : 0) |
                                                         (frame.is_repeated ? unit_flags::repeated : 0)),
                           .timestamp = SourceTime(timestamp),
                           .presentation_offset_us = static_cast<int32_t>(offset.count()),
                           .duration_us = static_cast<uint32_t>(frame_interval_.count()),
                           .payload = std::move(frame.payload)});
  // A video stage answers a unit with the picture of its timestamp, and waits only briefly for that.
  const bool has_all_pictures = std::ranges::all_of(ranked_units_, [&](const Unit& unit) {
    return unit.timestamp + Duration(unit.presentation_offset_us) <= SourceTime(timestamp);
  });
  if (has_all_pictures || SourceTime(timestamp) - ranked_units_.front().timestamp >= max_held_duration)
    emit_video_units();
}

void UnitBuilder::emit_video_units() {
  for (Unit& unit : std::exchange(ranked_units_, {})) on_unit_(std::move(unit));
}

void UnitBuilder::emit_audio_frame(std::optional<Duration> time) {
  Bytes payload = std::move(waiting_packets_.front());
  waiting_packets_.pop_front();
  if (!time) return;
  const Duration duration = parse_adts_header(payload)->format.get_duration(1);
  on_unit_({.source = Source::audio,
            .flags = unit_flags::keyframe,
            .timestamp = SourceTime(*time),
            .duration_us = static_cast<uint32_t>(duration.count()),
            .payload = std::move(payload)});
}

}  // namespace tracksplit
