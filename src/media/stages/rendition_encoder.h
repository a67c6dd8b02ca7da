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
  /// Returns the payload that repeats the last picture in each of its renditions.
  std::string build_repeat_frame();

 private:
  std::string encode_lower_renditions(const AVFrame& picture, int frame_rate);
  void attach_texts(AVFrame& picture) const;

  H264Encoder best_encoder_;
  /// The SEI message with `overlay_texts`, or empty.
  const std::string texts_message_;
  /// One for each enabled entry of `lower_renditions`.
  std::vector<H264Encoder> lower_encoders_;
  PictureDescription description_;
  /// Every picture since the last keyframe has had one colour.
  bool is_blank_ = false;
  /// The `pts` of the lowest rendition's last keyframe.
  Duration lowest_keyframe_time_{};
};

}  // namespace tracksplit
