#pragma once

#include <vector>

#include "media/stages/h264_encoder.h"

namespace tracksplit {

/// Encodes each picture at its own size and at the smaller ones for slow links, into one payload.
class RenditionEncoder {
 public:
  struct Result {
    std::string payload;
    /// Of the best rendition, and then of all.
    bool is_keyframe = false;
  };

  explicit RenditionEncoder(StageParameters& parameters);

  /// The arguments are those of H264Encoder::encode_picture.
  Result encode_picture(AVFrame& picture, int frame_rate);

 private:
  std::string encode_lower_renditions(const AVFrame& picture, int frame_rate);

  H264Encoder best_encoder_;
  /// One for each enabled entry of `lower_renditions`.
  std::vector<H264Encoder> lower_encoders_;
  PictureDescription description_;
  /// Every picture since the last keyframe has had one colour.
  bool is_blank_ = false;
  /// The `pts` of the lowest rendition's last keyframe.
  Duration lowest_keyframe_time_{};
};

}  // namespace tracksplit
