#pragma once

#include "base/core/time.h"
#include "media/stages/picture.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Draws `overlay_text` at the bottom left and `overlay_image` at the top right, if they are
/// set. `overlay_history` has the values that apply before scheduled changes (see overlay_schedule.h).
class Overlay {
 public:
  explicit Overlay(StageParameters& parameters);

  void draw_overlay(AVFrame& picture, SourceTime timestamp);

 private:
  struct Layer {
    /// YUVA420P.
    FfmpegPointer<AVFrame> image;
    cv::Point origin;
  };

  struct Content {
    SourceTime end_time = SourceTime::max();
    std::string text;
    /// BGRA, or null.
    std::shared_ptr<const AVFrame> image;
  };

  void add_history(const nlohmann::json& history);
  void create_layers(const Content& content);

  /// By end time.
  std::vector<Content> contents_;
  const Content* drawn_content_ = nullptr;
  /// Of the pictures for which `layers_` have the right size and colors.
  PictureDescription description_;
  std::vector<Layer> layers_;
};

}  // namespace tracksplit
