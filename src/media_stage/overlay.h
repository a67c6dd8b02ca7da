#pragma once

#include "media_stage/picture.h"
#include "media_stage/stage_parameters.h"

namespace tracksplit {

/// Draws `overlay_text` at the bottom left and the PNG file `overlay_image` at the top right, if they are
/// set.
class Overlay {
 public:
  explicit Overlay(StageParameters& parameters);

  void draw_overlay(AVFrame& picture) const;

 private:
  void draw_text(AVFrame& picture, int margin) const;
  void draw_image(AVFrame& picture, int margin) const;

  const std::string text_;
  /// YUVA420P, or null.
  FfmpegPointer<AVFrame> image_;
};

}  // namespace tracksplit
