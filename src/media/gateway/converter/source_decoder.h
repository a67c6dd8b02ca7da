#pragma once

#include "media/gateway/media_frame.h"
#include "media/stages/ffmpeg.h"

namespace tracksplit {

/// Decodes the frames of one source, whose codec and configuration may change at any frame.
class SourceDecoder {
 public:
  /// `on_frame` receives times in microseconds, or AV_NOPTS_VALUE for audio that continues the previous
  /// frame.
  explicit SourceDecoder(FrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  void decode_frame(const MediaFrame& frame);
  /// Passes on what the decoder holds back.
  void flush();

 private:
  void open_codec(const MediaFrame& frame);
  /// Decodes the packets that `data` completes; empty `data` completes the last one.
  void parse_packets(ByteSpan data, int64_t time_us);

  FrameHandler on_frame_;
  /// The frame for which the decoder was opened.
  MediaFrame first_frame_;
  FfmpegPointer<AVCodecContext> decoder_;
  /// For codecs whose packets need not coincide with the container's.
  std::unique_ptr<AVCodecParserContext, decltype(&av_parser_close)> parser_{nullptr, av_parser_close};
  /// A parser overwrites fields of its codec context, the codec id too.
  FfmpegPointer<AVCodecContext> parser_codec_;
};

}  // namespace tracksplit
