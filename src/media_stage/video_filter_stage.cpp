#include "media_stage/video_filter_stage.h"

#include <fmt/format.h>

#include "media_stage/picture.h"

namespace tracksplit {
namespace {

/// H.264 reorders at most 16 frames, so more pending units mean that the stream cannot be decoded.
constexpr size_t max_pending_unit_count = 17;
/// An HLS segment must start with a keyframe. Above 2 s, so that 60 frames at 29.97 frames/s need no second
/// one.
constexpr Duration max_keyframe_interval = 2010ms;
constexpr double max_frame_rate = 120;

/// Prefers the rate that the stream declares: frame durations vary with the rounding of timestamps, and every
/// lease of a channel should write the same parameter sets.
int get_nominal_frame_rate(const AVCodecContext& decoder, Duration frame_duration) {
  double rate = decoder.framerate.den > 0 ? av_q2d(decoder.framerate) : 0;
  if (rate < 1 || rate > max_frame_rate) rate = 1.0s / std::max(frame_duration, 1us);
  return static_cast<int>(std::lround(std::clamp(rate, 1.0, max_frame_rate)));
}

/// Returns how far a picture's presentation time may be from the timestamp of the unit that it answers.
Duration get_match_tolerance(Duration frame_duration) { return std::min(frame_duration / 2, max_skew / 2); }

}  // namespace

VideoFilterStage::VideoFilterStage(StageStart& start, ResultWriter write_result)
    : write_result_(std::move(write_result)), decoder_(open_decoder("h264")), encoder_(start.parameters) {}

void VideoFilterStage::process(const Unit& unit) {
  // A session that was cut among B-frames leaves pictures in the decoder that may be presented after this
  // keyframe. They must not answer the units of the next session.
  if (unit.has_flag(unit_flags::keyframe) &&
      max_presentation_time_ >= unit.timestamp - get_match_tolerance(unit.get_duration())) {
    drain_decoder();
  }
  const SourceTime presentation_time = unit.timestamp + Duration(unit.presentation_offset_us);
  max_presentation_time_ = std::max(max_presentation_time_, presentation_time);
  if (!unit.has_flag(unit_flags::decode_only)) {
    pending_units_.push_back({.timestamp = unit.timestamp,
                              .duration = unit.get_duration(),
                              .is_keyframe = unit.has_flag(unit_flags::keyframe)});
  }
  decode_packet(*decoder_, unit.payload, presentation_time.time_since_epoch().count(),
                [this](FfmpegPointer<AVFrame> picture) { handle_decoded_picture(std::move(picture)); });
  if (pending_units_.size() > max_pending_unit_count) {
    throw std::runtime_error(
        fmt::format("no picture was decoded for {} H.264 frames", pending_units_.size()));
  }
}

void VideoFilterStage::finish() {
  drain_decoder();
  wait_for_encoder();
}

void VideoFilterStage::drain_decoder() {
  flush_decoder(*decoder_,
                [this](FfmpegPointer<AVFrame> picture) { handle_decoded_picture(std::move(picture)); });
  if (last_picture_ == nullptr && !pending_units_.empty()) throw std::runtime_error("no picture was decoded");
  while (!pending_units_.empty()) write_picture(*last_picture_);
  avcodec_flush_buffers(decoder_.get());
  max_presentation_time_ = SourceTime::min();
}

void VideoFilterStage::handle_decoded_picture(FfmpegPointer<AVFrame> picture) {
  if (picture->pts == AV_NOPTS_VALUE) return;
  const SourceTime presentation_time{Duration(picture->pts)};
  while (!pending_units_.empty()) {
    const PendingUnit& unit = pending_units_.front();
    const Duration distance = presentation_time - unit.timestamp;
    const Duration tolerance = get_match_tolerance(unit.duration);
    // The picture is that of a decode-only or an answered unit.
    if (distance < -tolerance) break;
    if (distance <= tolerance) {
      write_picture(*picture);
      break;
    }
    const bool is_last_nearer =
        last_picture_ != nullptr && unit.timestamp - SourceTime(Duration(last_picture_->pts)) <= distance;
    write_picture(is_last_nearer ? *last_picture_ : *picture);
  }
  if (!last_keyframe_time_) {
    // The comparison saves a copy of each picture of a replay.
    observe_picture(
        picture->format == AV_PIX_FMT_YUV420P ? *picture : *convert_picture(*picture, AV_PIX_FMT_YUV420P),
        presentation_time);
  }
  last_picture_ = std::move(picture);
}

void VideoFilterStage::write_picture(const AVFrame& source) {
  const PendingUnit unit = pending_units_.front();
  pending_units_.pop_front();
  // A copy, because the decoder predicts later pictures from `source`.
  auto picture = convert_picture(source, AV_PIX_FMT_YUV420P);
  filter_picture(*picture, unit.timestamp);

  wait_for_encoder();
  const bool is_keyframe = unit.is_keyframe || !last_keyframe_time_ ||
                           unit.timestamp - *last_keyframe_time_ > max_keyframe_interval;
  if (is_keyframe) last_keyframe_time_ = unit.timestamp;
  picture->pts = unit.timestamp.time_since_epoch().count();
  picture->pict_type = is_keyframe ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  encoding_ = std::async(std::launch::async, [this, picture = std::move(picture),
                                              frame_rate = get_nominal_frame_rate(*decoder_, unit.duration)] {
    encoder_.encode_picture(*picture, frame_rate, [this](const AVPacket& packet) {
      write_result_({packet.data, static_cast<size_t>(packet.size)},
                    (packet.flags & AV_PKT_FLAG_KEY) != 0 ? unit_flags::keyframe : 0);
    });
  });
}

void VideoFilterStage::wait_for_encoder() {
  if (encoding_.valid()) encoding_.get();
}

}  // namespace tracksplit
