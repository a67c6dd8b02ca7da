#include "media_stage/video_filter_stage.h"

#include <fmt/format.h>

#include "media_stage/picture.h"

namespace tracksplit {
namespace {

/// H.264 reorders at most 16 frames, so more pending units mean that the stream cannot be decoded.
constexpr size_t max_pending_unit_count = 17;
/// The default limit: 2.8 Mbit/s for 720p at 30 frames/s.
constexpr double default_bits_per_pixel = 0.1;
constexpr int microseconds_per_second = 1'000'000;
constexpr double max_frame_rate = 120;

/// Prefers the rate that the stream declares: frame durations vary with the rounding of timestamps, and every
/// lease of a channel should write the same parameter sets.
int get_nominal_frame_rate(const AVCodecContext& decoder, Duration frame_duration) {
  double rate = decoder.framerate.den > 0 ? av_q2d(decoder.framerate) : 0;
  if (rate < 1 || rate > max_frame_rate) rate = 1.0s / std::max(frame_duration, 1us);
  return static_cast<int>(std::lround(std::clamp(rate, 1.0, max_frame_rate)));
}

}  // namespace

VideoFilterStage::VideoFilterStage(StageStart& start, ResultWriter write_result)
    : write_result_(std::move(write_result)),
      preset_(start.parameters.take_text("preset", "superfast")),
      max_kbps_(start.parameters.take_integer("max_kbps", 0, 0, 100'000)),
      encoder_thread_count_(start.parameters.take_integer("encoder_thread_count", 2, 1, 16)),
      decoder_(open_decoder("h264")) {}

void VideoFilterStage::process(const Unit& unit) {
  if (!unit.has_flag(unit_flags::decode_only)) {
    pending_units_.push_back({.timestamp = unit.timestamp,
                              .duration = unit.get_duration(),
                              .is_keyframe = unit.has_flag(unit_flags::keyframe)});
  }
  decode_packet(*decoder_, unit.payload,
                unit.timestamp.time_since_epoch().count() + unit.presentation_offset_us,
                [this](FfmpegPointer<AVFrame> picture) { handle_decoded_picture(std::move(picture)); });
  if (pending_units_.size() > max_pending_unit_count) {
    throw std::runtime_error(
        fmt::format("no picture was decoded for {} H.264 frames", pending_units_.size()));
  }
}

void VideoFilterStage::finish() {
  flush_decoder(*decoder_,
                [this](FfmpegPointer<AVFrame> picture) { handle_decoded_picture(std::move(picture)); });
  if (last_picture_ == nullptr && !pending_units_.empty()) throw std::runtime_error("no picture was decoded");
  while (!pending_units_.empty()) write_picture(*last_picture_);
  wait_for_encoder();
}

void VideoFilterStage::handle_decoded_picture(FfmpegPointer<AVFrame> picture) {
  if (picture->pts == AV_NOPTS_VALUE) return;
  const SourceTime presentation_time{Duration(picture->pts)};
  while (!pending_units_.empty()) {
    const PendingUnit& unit = pending_units_.front();
    const Duration distance = presentation_time - unit.timestamp;
    const Duration tolerance = std::min(unit.duration / 2, max_skew / 2);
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
  last_picture_ = std::move(picture);
}

void VideoFilterStage::write_picture(const AVFrame& source) {
  const PendingUnit unit = pending_units_.front();
  pending_units_.pop_front();
  // A copy, because the decoder predicts later pictures from `source`.
  auto picture = convert_picture(source, AV_PIX_FMT_YUV420P);
  filter_picture(*picture, unit.timestamp);

  wait_for_encoder();
  if (encoder_ == nullptr || encoder_->width != source.width || encoder_->height != source.height) {
    open_h264_encoder(source, picture->color_range, unit.duration);
  }
  encoding_ = std::async(std::launch::async,
                         [this, unit, picture = std::move(picture)] { encode_picture(*picture, unit); });
}

void VideoFilterStage::wait_for_encoder() {
  if (encoding_.valid()) encoding_.get();
}

void VideoFilterStage::encode_picture(AVFrame& picture, const PendingUnit& unit) {
  picture.pts = unit.timestamp.time_since_epoch().count();
  picture.pict_type = unit.is_keyframe ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  int packet_count = 0;
  encode_frame(*encoder_, picture, [&](const AVPacket& packet) {
    ++packet_count;
    write_result_({packet.data, static_cast<size_t>(packet.size)},
                  (packet.flags & AV_PKT_FLAG_KEY) != 0 ? unit_flags::keyframe : 0);
  });
  if (packet_count != 1)
    throw std::runtime_error(
        fmt::format("the encoder returned packet_count={} for one picture", packet_count));
}

void VideoFilterStage::open_h264_encoder(const AVFrame& source, AVColorRange color_range,
                                         Duration frame_duration) {
  const int nominal_rate = get_nominal_frame_rate(*decoder_, frame_duration);
  encoder_ = open_encoder("libx264", [&](AVCodecContext& encoder) {
    encoder.width = source.width;
    encoder.height = source.height;
    encoder.pix_fmt = AV_PIX_FMT_YUV420P;
    encoder.sample_aspect_ratio = source.sample_aspect_ratio;
    encoder.color_range = color_range;
    encoder.colorspace = source.colorspace;
    encoder.color_primaries = source.color_primaries;
    encoder.color_trc = source.color_trc;
    encoder.time_base = {1, microseconds_per_second};
    encoder.framerate = {nominal_rate, 1};
    encoder.max_b_frames = 0;
    encoder.thread_count = encoder_thread_count_;
    // Slice threads add no delay; frame threads would.
    encoder.thread_type = FF_THREAD_SLICE;
    encoder.rc_max_rate =
        max_kbps_ != 0 ? int64_t{1000} * max_kbps_
                       : std::llround(default_bits_per_pixel * source.width * source.height * nominal_rate);
    encoder.rc_buffer_size = static_cast<int>(encoder.rc_max_rate);
    set_codec_option(encoder, "preset", preset_.c_str());
    set_codec_option(encoder, "tune", "zerolatency");
    set_codec_option(encoder, "crf", "21");
    set_codec_option(encoder, "forced-idr", "1");
    set_codec_option(encoder, "x264-params", "keyint=infinite:scenecut=0:stitchable=1");
  });
}

}  // namespace tracksplit
