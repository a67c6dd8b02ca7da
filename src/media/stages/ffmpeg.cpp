#include "media/stages/ffmpeg.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

namespace tracksplit {
namespace {

/// Bounds the memory that a forged parameter set can make a decoder allocate.
constexpr int64_t max_pixel_count = 4096 * 2304;

template <class Object>
FfmpegPointer<Object> own_allocation(Object* object) {
  if (object == nullptr) throw std::bad_alloc();
  return FfmpegPointer<Object>(object);
}

FfmpegPointer<AVCodecContext> open_codec(const AVCodec* codec, const char* name,
                                         const std::function<void(AVCodecContext&)>& configure) {
  if (codec == nullptr) throw std::runtime_error(fmt::format("FFmpeg has no codec {}", name));
  auto context = own_allocation(avcodec_alloc_context3(codec));
  configure(*context);
  check_ffmpeg_call(avcodec_open2(context.get(), codec, nullptr), fmt::format("open codec {}", name).c_str());
  return context;
}

void receive_frames(AVCodecContext& decoder, const FrameHandler& on_frame) {
  for (auto frame = allocate_frame(); avcodec_receive_frame(&decoder, frame.get()) == 0;
       frame = allocate_frame()) {
    on_frame(std::move(frame));
  }
}

}  // namespace

int check_ffmpeg_call(int result, const char* operation) {
  if (result >= 0) return result;
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  throw std::runtime_error(
      fmt::format("cannot {}: {}", operation, av_make_error_string(text.data(), text.size(), result)));
}

FfmpegPointer<AVFrame> allocate_frame() { return own_allocation(av_frame_alloc()); }

FfmpegPointer<AVFrame> allocate_picture(AVPixelFormat format, int width, int height) {
  auto picture = allocate_frame();
  picture->format = format;
  picture->width = width;
  picture->height = height;
  check_ffmpeg_call(av_frame_get_buffer(picture.get(), 0), "allocate a picture");
  return picture;
}

FfmpegPointer<AVFrame> share_frame(const AVFrame& frame) { return own_allocation(av_frame_clone(&frame)); }

std::span<const uint8_t> get_side_data(const AVFrame& frame, AVFrameSideDataType type) {
  const AVFrameSideData* side_data = av_frame_get_side_data(&frame, type);
  if (side_data == nullptr) return {};
  return {side_data->data, side_data->size};
}

void set_side_data(AVFrame& frame, AVFrameSideDataType type, std::span<const uint8_t> data) {
  av_frame_remove_side_data(&frame, type);
  if (data.empty()) return;
  const AVFrameSideData* side_data = av_frame_new_side_data(&frame, type, data.size());
  if (side_data == nullptr) throw std::bad_alloc();
  std::memcpy(side_data->data, data.data(), data.size());
}

FfmpegPointer<AVCodecContext> open_decoder(const char* name) {
  return open_codec(avcodec_find_decoder_by_name(name), name,
                    [](AVCodecContext& decoder) { decoder.max_pixels = max_pixel_count; });
}

FfmpegPointer<AVCodecContext> open_encoder(const char* name,
                                           const std::function<void(AVCodecContext&)>& configure) {
  return open_codec(avcodec_find_encoder_by_name(name), name, configure);
}

void set_codec_option(AVCodecContext& codec, const char* name, const char* value) {
  check_ffmpeg_call(av_opt_set(&codec, name, value, AV_OPT_SEARCH_CHILDREN),
                    fmt::format("set codec option {}={}", name, value).c_str());
}

void decode_packet(AVCodecContext& decoder, std::span<const uint8_t> payload, int64_t presentation_time,
                   const FrameHandler& on_frame) {
  // An empty packet would flush the decoder.
  if (payload.empty()) return;
  const auto packet = own_allocation(av_packet_alloc());
  check_ffmpeg_call(av_new_packet(packet.get(), static_cast<int>(payload.size())), "allocate a packet");
  std::memcpy(packet->data, payload.data(), payload.size());
  packet->pts = presentation_time;
  avcodec_send_packet(&decoder, packet.get());
  receive_frames(decoder, on_frame);
}

void flush_decoder(AVCodecContext& decoder, const FrameHandler& on_frame) {
  avcodec_send_packet(&decoder, nullptr);
  receive_frames(decoder, on_frame);
}

void encode_frame(AVCodecContext& encoder, const AVFrame& frame,
                  const std::function<void(const AVPacket&)>& on_packet) {
  check_ffmpeg_call(avcodec_send_frame(&encoder, &frame), "encode a frame");
  const auto packet = own_allocation(av_packet_alloc());
  for (int result = 0; (result = avcodec_receive_packet(&encoder, packet.get())) != AVERROR(EAGAIN);) {
    check_ffmpeg_call(result, "encode a frame");
    on_packet(*packet);
  }
}

}  // namespace tracksplit
