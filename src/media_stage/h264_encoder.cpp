#include "media_stage/h264_encoder.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tracksplit {
namespace {

/// The default limit: 2.8 Mbit/s for 720p at 30 frames/s.
constexpr double default_bits_per_pixel = 0.1;
/// 1080p at 30 frames/s: under half of what one core encodes, which leaves room for catching up.
constexpr double pixels_per_second_per_thread = 63e6;
constexpr int max_thread_count = 16;
constexpr int microseconds_per_second = 1'000'000;
/// Every preset but ultrafast has CABAC, deblocking and the 8x8 transform. They give ultrafast most of
/// superfast's quality (journal/media-stage-cost.md), and every preset the High profile.
constexpr const char* x264_parameters =
    "keyint=infinite:scenecut=0:stitchable=1:cabac=1:deblock=0,0:8x8dct=1";

}  // namespace

H264Encoder::H264Encoder(StageParameters& parameters)
    : preset_(parameters.take_text("preset", "ultrafast")),
      max_kbps_(parameters.take_integer("max_kbps", 0, 0, 100'000)),
      thread_count_(parameters.take_integer("encoder_thread_count", 0, 0, max_thread_count)) {}

void H264Encoder::encode_picture(const AVFrame& picture, int frame_rate,
                                 const std::function<void(const AVPacket&)>& on_packet) {
  if (encoder_ == nullptr || encoder_->width != picture.width || encoder_->height != picture.height) {
    encoder_ = open_encoder(
        "libx264", [&](AVCodecContext& encoder) { configure_encoder(encoder, picture, frame_rate); });
  }
  int packet_count = 0;
  encode_frame(*encoder_, picture, [&](const AVPacket& packet) {
    ++packet_count;
    on_packet(packet);
  });
  if (packet_count != 1) {
    throw std::runtime_error(
        fmt::format("the encoder returned packet_count={} for one picture", packet_count));
  }
}

void H264Encoder::configure_encoder(AVCodecContext& encoder, const AVFrame& picture, int frame_rate) const {
  const double pixel_rate = static_cast<double>(picture.width) * picture.height * frame_rate;
  encoder.width = picture.width;
  encoder.height = picture.height;
  encoder.pix_fmt = AV_PIX_FMT_YUV420P;
  encoder.sample_aspect_ratio = picture.sample_aspect_ratio;
  encoder.color_range = picture.color_range;
  encoder.colorspace = picture.colorspace;
  encoder.color_primaries = picture.color_primaries;
  encoder.color_trc = picture.color_trc;
  encoder.time_base = {1, microseconds_per_second};
  encoder.framerate = {frame_rate, 1};
  encoder.max_b_frames = 0;
  // Slice threads add no delay; frame threads would.
  encoder.thread_type = FF_THREAD_SLICE;
  encoder.thread_count =
      thread_count_ != 0 ? thread_count_
                         : std::min(static_cast<int>(std::ceil(pixel_rate / pixels_per_second_per_thread)),
                                    max_thread_count);
  encoder.rc_max_rate =
      max_kbps_ != 0 ? int64_t{1000} * max_kbps_ : std::llround(default_bits_per_pixel * pixel_rate);
  encoder.rc_buffer_size = static_cast<int>(encoder.rc_max_rate);
  set_codec_option(encoder, "preset", preset_.c_str());
  set_codec_option(encoder, "tune", "zerolatency");
  set_codec_option(encoder, "crf", "21");
  set_codec_option(encoder, "forced-idr", "1");
  set_codec_option(encoder, "x264-params", x264_parameters);
}

}  // namespace tracksplit
