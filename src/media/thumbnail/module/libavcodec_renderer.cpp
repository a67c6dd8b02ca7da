#include <algorithm>
#include <cmath>

#include "media/cmaf/module/ffmpeg_support.h"
#include "media/thumbnail/jpeg_renderer.h"

extern "C" {
#include <libavcodec/avcodec.h>
#include <libswscale/swscale.h>
}

namespace tracksplit {
namespace {

using Codec = Owner<AVCodecContext, avcodec_free_context>;
using Packet = Owner<AVPacket, av_packet_free>;
using Picture = Owner<AVFrame, av_frame_free>;

/// From 2 to 31. It gives about 25 kB.
constexpr int quantizer = 5;
constexpr double max_aspect_ratio = 4;

Picture decode_last_picture(std::span<const std::span<const uint8_t>> frames) {
  const AVCodec* const codec = avcodec_find_decoder(AV_CODEC_ID_H264);
  const Codec decoder(avcodec_alloc_context3(codec));
  check_result(avcodec_open2(decoder.get(), codec, nullptr), "opening the H.264 decoder");
  Picture last;
  const auto decode_packet = [&](const AVPacket* packet) {
    check_result(avcodec_send_packet(decoder.get(), packet), "decoding a frame");
    for (Picture next(av_frame_alloc()); avcodec_receive_frame(decoder.get(), next.get()) == 0;)
      last = std::exchange(next, Picture(av_frame_alloc()));
  };
  for (const std::span<const uint8_t> frame : frames) {
    const Packet packet(av_packet_alloc());
    check_result(av_new_packet(packet.get(), static_cast<int>(frame.size())), "allocating a packet");
    std::ranges::copy(frame, packet->data);
    decode_packet(packet.get());
  }
  decode_packet(nullptr);
  if (last == nullptr) throw std::runtime_error("the frames decode to no picture");
  return last;
}

/// JPEG has square pixels, the full range and the matrix of BT.601.
Picture convert_picture(const AVFrame& source) {
  const double sample_width = source.sample_aspect_ratio.num > 0 ? av_q2d(source.sample_aspect_ratio) : 1;
  const double ratio =
      std::clamp(sample_width * source.width / source.height, 1 / max_aspect_ratio, max_aspect_ratio);
  const int short_side = std::min({source.width, source.height, thumbnail_short_side});
  Picture picture(av_frame_alloc());
  picture->format = AV_PIX_FMT_YUVJ420P;
  picture->width = static_cast<int>(std::lround(short_side * std::max(ratio, 1.0)));
  picture->height = static_cast<int>(std::lround(short_side / std::min(ratio, 1.0)));
  check_result(av_frame_get_buffer(picture.get(), 0), "allocating a picture");
  // The scaler takes the range separately, and warns about a format that implies one.
  const auto format = static_cast<AVPixelFormat>(source.format);
  const std::unique_ptr<SwsContext, decltype(&sws_freeContext)> scaler(
      sws_getContext(source.width, source.height, format == AV_PIX_FMT_YUVJ420P ? AV_PIX_FMT_YUV420P : format,
                     picture->width, picture->height, AV_PIX_FMT_YUV420P, SWS_BILINEAR, nullptr, nullptr,
                     nullptr),
      sws_freeContext);
  if (scaler == nullptr)
    throw std::runtime_error("cannot scale pixel_format=" + std::to_string(source.format));
  constexpr int unity_gain = 1 << 16;
  sws_setColorspaceDetails(scaler.get(), sws_getCoefficients(source.colorspace),
                           source.color_range == AVCOL_RANGE_JPEG ? 1 : 0, sws_getCoefficients(SWS_CS_ITU601),
                           1, 0, unity_gain, unity_gain);
  check_result(sws_scale(scaler.get(), source.data, source.linesize, 0, source.height, picture->data,
                         picture->linesize),
               "scaling a picture");
  return picture;
}

std::string encode_jpeg(AVFrame& picture) {
  const AVCodec* const codec = avcodec_find_encoder(AV_CODEC_ID_MJPEG);
  const Codec encoder(avcodec_alloc_context3(codec));
  encoder->pix_fmt = AV_PIX_FMT_YUVJ420P;
  encoder->width = picture.width;
  encoder->height = picture.height;
  encoder->time_base = {1, 1};
  encoder->flags |= AV_CODEC_FLAG_QSCALE | AV_CODEC_FLAG_BITEXACT;
  picture.quality = quantizer * FF_QP2LAMBDA;
  check_result(avcodec_open2(encoder.get(), codec, nullptr), "opening the JPEG encoder");
  check_result(avcodec_send_frame(encoder.get(), &picture), "encoding a JPEG");
  const Packet packet(av_packet_alloc());
  check_result(avcodec_receive_packet(encoder.get(), packet.get()), "encoding a JPEG");
  return {reinterpret_cast<const char*>(packet->data), static_cast<size_t>(packet->size)};
}

class LibavcodecRenderer final : public JpegRenderer {
 public:
  std::string render_last_picture(std::span<const std::span<const uint8_t>> frames) const override {
    return encode_jpeg(*convert_picture(*decode_last_picture(frames)));
  }
};

}  // namespace
}  // namespace tracksplit

const tracksplit::JpegRenderer* tracksplit_get_jpeg_renderer() {
  static const tracksplit::LibavcodecRenderer renderer;
  return &renderer;
}
