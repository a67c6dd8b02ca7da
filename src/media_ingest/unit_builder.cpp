#include "media_ingest/unit_builder.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

/// The largest reordering that H.264 allows.
constexpr size_t max_waiting_frame_count = 16;
constexpr Duration max_composition_offset = 4s;
constexpr Duration max_keyframe_interval = 20s;
/// Separates frames whose timestamps repeat or go back.
constexpr Duration min_frame_step = 1ms;
/// Audio follows its sample count while the encoder's timestamps are this close, which removes the rounding
/// to milliseconds and capture jitter. A larger difference is real: a loss, or drift of the audio clock.
constexpr Duration max_audio_deviation = 10ms;

}  // namespace

void UnitBuilder::add_frame(MediaFrame frame) {
  if (frame.payload.size() > max_payload_size) {
    throw MediaError(fmt::format("frame of {} bytes exceeds {}", frame.payload.size(), max_payload_size));
  }
  frame.decode_time = timeline_.map_time(frame.source, frame.decode_time);
  frame.source == Source::video ? add_video_frame(std::move(frame)) : add_audio_frame(std::move(frame));
}

void UnitBuilder::flush() {
  while (!waiting_frames_.empty()) emit_video_frame();
}

void UnitBuilder::add_video_frame(MediaFrame frame) {
  const Duration decode_time = frame.decode_time;
  if (frame.is_keyframe || !group_start_time_) group_start_time_ = decode_time;
  if (decode_time - *group_start_time_ > max_keyframe_interval) {
    throw MediaError(
        fmt::format("no H.264 IDR frame for {} s: disable open GOPs and intra refresh, and set a "
                    "keyframe interval of 2 s",
                    max_keyframe_interval / 1s));
  }
  if (abs(frame.composition_offset) > max_composition_offset) {
    throw MediaError(fmt::format("presentation and decode time differ by {} ms, more than {} ms",
                                 frame.composition_offset / 1ms, max_composition_offset / 1ms));
  }
  has_keyframe_ |= frame.is_keyframe;
  if (!has_keyframe_) return;

  presentation_times_.push(decode_time + frame.composition_offset);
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
  std::optional<Duration>& timestamp = last_timestamps_.video;
  timestamp = timestamp ? std::max(ranked_time, *timestamp + min_frame_step) : ranked_time;
  const Duration offset = std::clamp(frame.decode_time + frame.composition_offset - ranked_time,
                                     -max_unit_duration, max_unit_duration);
  on_unit_({.source = Source::video,
            .flags = frame.is_keyframe ? unit_flags::keyframe : uint8_t{0},
            .timestamp = SourceTime(*timestamp),
            .presentation_offset_us = static_cast<int32_t>(offset.count()),
            .duration_us = static_cast<uint32_t>(frame_interval_.count()),
            .payload = std::move(frame.payload)});
}

void UnitBuilder::add_audio_frame(MediaFrame frame) {
  const AacFormat format = parse_adts_header(frame.payload).value().format;
  std::optional<Duration>& timestamp = last_timestamps_.audio;
  const Duration expected_time = audio_start_time_ + format.get_duration(audio_frame_count_);
  if (format != audio_format_ || abs(frame.decode_time - expected_time) > max_audio_deviation) {
    if (timestamp && frame.decode_time <= *timestamp) return;
    audio_format_ = format;
    audio_start_time_ = frame.decode_time;
    audio_frame_count_ = 0;
  }
  timestamp = audio_start_time_ + format.get_duration(audio_frame_count_++);
  const Duration duration = audio_start_time_ + format.get_duration(audio_frame_count_) - *timestamp;
  on_unit_({.source = Source::audio,
            .flags = unit_flags::keyframe,
            .timestamp = SourceTime(*timestamp),
            .duration_us = static_cast<uint32_t>(duration.count()),
            .payload = std::move(frame.payload)});
}

}  // namespace tracksplit
