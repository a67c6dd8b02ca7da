#pragma once

#include "media/stages/picture.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Encodes with x264, without B-frames or delay. Only the first picture, a picture with a new description and
/// one of type AV_PICTURE_TYPE_I become IDR frames, each with parameter sets.
class H264Encoder {
 public:
  explicit H264Encoder(StageParameters& parameters);

  /// `picture` is YUV420P with `pts` in microseconds. Calls `on_packet` exactly once.
  void encode_picture(const AVFrame& picture, int frame_rate,
                      const std::function<void(const AVPacket&)>& on_packet);

 private:
  void configure_encoder(AVCodecContext& encoder) const;

  const std::string preset_;
  /// Zero selects a default from the pixel rate, as it does for `thread_count_`.
  const int max_kbps_;
  const int thread_count_;
  PictureDescription description_;
  int frame_rate_ = 0;
  FfmpegPointer<AVCodecContext> encoder_;
};

}  // namespace tracksplit
