#pragma once

#include <opencv2/core.hpp>
#include <optional>

#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// The parameter `blur`: "all", "off", or all except a region for the host.
class BlurPolicy {
 public:
  explicit BlurPolicy(StageParameters& parameters);

  bool is_off() const { return is_off_; }
  /// The center decides, so a bystander who overlaps the host's region is blurred as a whole.
  bool should_blur(cv::Point2f center, cv::Size picture_size) const;

 private:
  bool is_off_ = false;
  /// In fractions of the upright picture.
  std::optional<cv::Rect2d> host_region_;
};

}  // namespace tracksplit
