#pragma once

#include "media/stages/picture.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Draws `overlay_text` at the bottom left and the PNG file `overlay_image` at the top right, if they are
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
  /// As decoded from the file, or null.
  FfmpegPointer<AVFrame> image_;
  /// Of the pictures for which `layers_` have the right size and colors.
  PictureDescription description_;
  std::vector<Layer> layers_;
};

}  // namespace tracksplit
