#pragma once

#include <opencv2/core.hpp>

namespace tracksplit {

/// Tells a cut, or an object that appears, from motion that continues.
class ChangeDetector {
 public:
  /// Returns true for the first picture of a size, and if a region differs from the previous picture far more
  /// than its surroundings have lately.
  bool detect_abrupt_change(const cv::Mat& luma);

 private:
  cv::Mat previous_cells_;
  cv::Mat recent_difference_;
};

}  // namespace tracksplit
