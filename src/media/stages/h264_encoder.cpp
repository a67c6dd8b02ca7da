#include "media/stages/h264_encoder.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/core/bytes.h"
#include "media/h264/bit_rate.h"

namespace tracksplit {
namespace {

/// 1080p at 30 frames/s: under half of what one core encodes, which leaves CPU time for catching up.
constexpr double pixels_per_second_per_thread = 63e6;
constexpr int max_thread_count = 16;
/// Rate control divides the bitrate by the frame rate, so it restarts when that changes by this factor.
constexpr double max_frame_rate_ratio = 1.15;
constexpr int microseconds_per_second = 1'000'000;
/// Every preset but ultrafast has CABAC, deblocking and the 8x8 transform. They give ultrafast most of
/// superfast's quality (journal/media-stage-cost.md), and every preset the High profile. With one
/// reference, a repeat frame can take the place of the picture that it repeats.
constexpr const char* x264_parameters =
    "keyint=infinite:scenecut=0:stitchable=1:cabac=1:deblock=0,0:8x8dct=1:ref=1";

}  // namespace

H264Encoder::H264Encoder(StageParameters& parameters)
    : options_{
          .preset = parameters.take_choice("preset", {"ultrafast", "superfast", "veryfast", "faster", "fast",
                                                      "medium", "slow", "slower", "veryslow", "placebo"}),
          .max_kbps = parameters.take_integer("max_kbps", 0, 0, 100'000),
          .thread_count = parameters.take_integer("encoder_thread_count", 0, 0, max_thread_count)} {}

void H264Encoder::encode_picture(const AVFrame& picture, int frame_rate,
                                 const std::function<void(std::span<const uint8_t>, bool)>& on_frame) {
  const bool has_new_frame_rate =
      picture.pict_type == AV_PICTURE_TYPE_I &&
      std::max(frame_rate, frame_rate_) > max_frame_rate_ratio * std::min(frame_rate, frame_rate_);
  if (describe_picture(picture) != description_ || has_new_frame_rate) {
    description_ = describe_picture(picture);
    frame_rate_ = frame_rate;
    encoder_ = open_encoder("libx264", [this](AVCodecContext& encoder) { configure_encoder(encoder); });
  }
  int packet_count = 0;
  encode_frame(*encoder_, picture, [&](const AVPacket& packet) {
    ++packet_count;
    std::span<const uint8_t> frame(packet.data, packet.size);
    const bool is_keyframe = (packet.flags & AV_PKT_FLAG_KEY) != 0;
    if (is_keyframe) {
      sequence_parameters_ = h264::parse_sequence_parameters(frame);
      repeat_count_ = 0;
    }
    Bytes shifted_frame;
    if (repeat_count_ > 0) {
      shifted_frame =
          Bytes::copy_from(h264::shift_frame_number(sequence_parameters_.value(), frame, repeat_count_));
      frame = shifted_frame;
    }
    last_header_ = h264::parse_frame_header(sequence_parameters_.value(), frame);
    on_frame(frame, is_keyframe);
  });
  if (packet_count != 1) {
    throw std::runtime_error(
        fmt::format("the encoder returned packet_count={} for one picture", packet_count));
  }
}

// With x264's pic_order_cnt_type of 2, H.264 forbids consecutive non-reference frames.
std::string H264Encoder::build_repeat_frame() {
  if (!sequence_parameters_ || !last_header_) return {};
  std::string frame = h264::build_repeat_frame(*sequence_parameters_, {.last_reference = *last_header_,
                                                                       .last_shown = *last_header_,
                                                                       .source = *last_header_,
                                                                       .is_reference = true});
  last_header_ = h264::parse_frame_header(*sequence_parameters_, Bytes::copy_from(frame));
  ++repeat_count_;
  return frame;
}

void H264Encoder::configure_encoder(AVCodecContext& encoder) const {
  const double pixel_rate = h264::get_rated_pixel_rate(description_.size.area(), frame_rate_);
  encoder.width = description_.size.width;
  encoder.height = description_.size.height;
  encoder.pix_fmt = AV_PIX_FMT_YUV420P;
  encoder.sample_aspect_ratio = {description_.sample_shape.width, description_.sample_shape.height};
  encoder.color_range = description_.range;
  encoder.colorspace = description_.matrix;
  encoder.color_primaries = description_.primaries;
  encoder.color_trc = description_.transfer;
  encoder.chroma_sample_location = description_.chroma_location;
  encoder.time_base = {1, microseconds_per_second};
  encoder.framerate = {frame_rate_, 1};
  encoder.max_b_frames = 0;
  // Slice threads add no delay; frame threads would.
  encoder.thread_type = FF_THREAD_SLICE;
  encoder.thread_count =
      options_.thread_count != 0
          ? options_.thread_count
          : std::min(static_cast<int>(std::ceil(pixel_rate / pixels_per_second_per_thread)),
                     max_thread_count);
  encoder.rc_max_rate = options_.max_kbps != 0
                            ? int64_t{1000} * options_.max_kbps
                            : std::llround(h264::get_default_bit_rate(description_.size.area(), frame_rate_));
  encoder.rc_buffer_size = static_cast<int>(encoder.rc_max_rate * options_.rate_buffer_duration / 1s);
  set_codec_option(encoder, "preset", options_.preset.c_str());
  set_codec_option(encoder, "tune", "zerolatency");
  set_codec_option(encoder, "crf", "21");
  set_codec_option(encoder, "forced-idr", "1");
  set_codec_option(encoder, "udu_sei", "1");
  set_codec_option(encoder, "x264-params", x264_parameters);
}

}  // namespace tracksplit
