#pragma once

// Ownership and error handling for FFmpeg's C interface.

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavutil/opt.h>
#include <libswresample/swresample.h>
#include <libswscale/swscale.h>
}

#include <functional>
#include <memory>
#include <span>

namespace tracksplit {

struct FfmpegDeleter {
  void operator()(AVCodecContext* codec) const { avcodec_free_context(&codec); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(SwrContext* resampler) const { swr_free(&resampler); }
  void operator()(SwsContext* scaler) const { sws_freeContext(scaler); }
};

template <class Object>
using FfmpegPointer = std::unique_ptr<Object, FfmpegDeleter>;

/// Returns `result`, or throws std::runtime_error that names `operation` if it is negative.
int check_ffmpeg_call(int result, const char* operation);

FfmpegPointer<AVFrame> allocate_frame();
FfmpegPointer<AVFrame> allocate_picture(AVPixelFormat format, int width, int height);
/// Returns a frame that refers to the samples of `frame`.
FfmpegPointer<AVFrame> share_frame(const AVFrame& frame);
/// Returns no bytes if `frame` has no side data of `type`.
std::span<const uint8_t> get_side_data(const AVFrame& frame, AVFrameSideDataType type);
/// Empty `data` removes the side data.
void set_side_data(AVFrame& frame, AVFrameSideDataType type, std::span<const uint8_t> data);

FfmpegPointer<AVCodecContext> open_decoder(const char* name);
/// `configure` sets the encoder's options before it is opened.
FfmpegPointer<AVCodecContext> open_encoder(const char* name,
                                           const std::function<void(AVCodecContext&)>& configure);
void set_codec_option(AVCodecContext& codec, const char* name, const char* value);

using FrameHandler = std::function<void(FfmpegPointer<AVFrame>)>;

/// Passes each frame that `payload` completes to `on_frame`. A damaged payload completes none.
void decode_packet(AVCodecContext& decoder, std::span<const uint8_t> payload, int64_t presentation_time,
                   const FrameHandler& on_frame);
/// Passes on the frames that `decoder` holds back. It accepts no packet afterwards.
void flush_decoder(AVCodecContext& decoder, const FrameHandler& on_frame);
/// Passes each packet that `frame` completes to `on_packet`.
void encode_frame(AVCodecContext& encoder, const AVFrame& frame,
                  const std::function<void(const AVPacket&)>& on_packet);

}  // namespace tracksplit
