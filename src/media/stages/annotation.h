#pragma once

// The annotations that the bundled analysers write and the bundled renderer reads; see
// docs/integrating/custom-stages.md.

#include <nlohmann/json.hpp>
#include <opencv2/core.hpp>
#include <optional>
#include <string_view>
#include <vector>

namespace tracksplit {

struct Region {
  /// In fractions of the upright picture's width and height, so that it is independent of the resolution.
  cv::Rect2f box;
  /// If set, the region is the ellipse in `box`, rotated clockwise about its center by this many degrees.
  std::optional<float> ellipse_angle;

  cv::Rect2f get_pixel_box(cv::Size2f picture_size) const;
};

/// Returns the JSON of the region for `ellipse`, which is in pixels.
nlohmann::json format_region(const cv::RotatedRect& ellipse, cv::Size2f picture_size);

/// Returns a valid annotation, or null if `text` is malformed. An empty `text` has no regions. The cause of
/// the first malformed annotation of this process goes to standard error.
nlohmann::json parse_annotation(std::string_view text);

/// Throws unless `annotation` is valid.
std::vector<Region> get_regions(const nlohmann::json& annotation);

}  // namespace tracksplit
