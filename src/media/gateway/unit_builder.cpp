#include "media/gateway/unit_builder.h"

#include <algorithm>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

/// The largest reordering that H.264 allows.
constexpr size_t max_waiting_frame_count = 16;
/// Separates frames whose timestamps repeat or go back.
constexpr Duration min_frame_step = 1ms;

}  // namespace

void UnitBuilder::add_frame(MediaFrame frame) {
  if (frame.source == Source::video) return add_video_frame(std::move(frame));
  const AacFormat format = parse_adts_header(frame.payload).value().format;
  audio_pause_start_.reset();
  waiting_packets_.push_back(std::move(frame.payload));
  audio_clock_.add_packet(frame.decode_time, AacFormat::frame_sample_count, format.get_sample_rate());
}

void UnitBuilder::flush() {
  while (!waiting_frames_.empty()) emit_video_frame();
  audio_clock_.flush();
}

void UnitBuilder::add_video_frame(MediaFrame frame) {
  const Duration decode_time = frame.decode_time;
  if (!audio_pause_start_) audio_pause_start_ = decode_time;
  if (decode_time - *audio_pause_start_ > 2 * AudioClock::lookahead) audio_clock_.flush();

  presentation_times_.push(frame.get_presentation_time());
  waiting_frames_.push_back(std::move(frame));
  // No later frame is presented before this one is decoded, so every time up to here has its final rank.
  while (!waiting_frames_.empty() &&
         (presentation_times_.top() <= decode_time || waiting_frames_.size() > max_waiting_frame_count)) {
    emit_video_frame();
  }
}

void UnitBuilder::emit_video_frame() {
  MediaFrame frame = std::move(waiting_frames_.front());
  waiting_frames_.pop_front();
  const Duration ranked_time = presentation_times_.top();
  presentation_times_.pop();
  const Duration timestamp =
      last_video_timestamp_ ? std::max(ranked_time, *last_video_timestamp_ + min_frame_step) : ranked_time;
  // A frame that would be shown out of sync is dropped, and with it those that may refer to it.
  has_keyframe_ = (has_keyframe_ || frame.is_keyframe) && timestamp - ranked_time < max_skew;
  if (!has_keyframe_) return;
  last_video_timestamp_ = timestamp;
  const Duration offset =
      std::clamp(frame.get_presentation_time() - ranked_time, -max_unit_duration, max_unit_duration);
  on_unit_({.source = Source::video,
            .flags = static_cast<uint8_t>((frame.is_keyframe ? unit_flags::keyframe : 0) |
                                          (frame.is_repeated ? unit_flags::repeated : 0)),
            .timestamp = SourceTime(timestamp),
            .presentation_offset_us = static_cast<int32_t>(offset.count()),
            .duration_us = static_cast<uint32_t>(frame_interval_.count()),
            .payload = std::move(frame.payload)});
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
