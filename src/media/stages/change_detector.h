#pragma once

#include <opencv2/core.hpp>

namespace tracksplit {

/// Tells a cut, or an object that appears, from motion that continues.
class ChangeDetector {
 public:
  /// Returns the centers of the cells that differ from the previous picture far more than their surroundings
  /// have lately. The first picture of a size has none.
  std::vector<cv::Point> find_abrupt_changes(const cv::Mat& luma);

 private:
  cv::Mat previous_cells_;
  cv::Mat recent_difference_;
};

}  // namespace tracksplit
