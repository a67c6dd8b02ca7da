#pragma once

#include "media/stages/picture.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Draws `overlay_text` at the bottom left and `overlay_image` at the top right, if they are
/// set.
class Overlay {
 public:
  explicit Overlay(StageParameters& parameters);

  void draw_overlay(AVFrame& picture);

 private:
  struct Layer {
    /// YUVA420P.
    FfmpegPointer<AVFrame> image;
    cv::Point origin;
  };

  void create_layers();

  const std::string text_;
  /// BGRA, or null.
  FfmpegPointer<AVFrame> image_;
  /// Of the pictures for which `layers_` have the right size and colors.
  PictureDescription description_;
  std::vector<Layer> layers_;
};

}  // namespace tracksplit
