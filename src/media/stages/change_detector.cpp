#include "media/stages/change_detector.h"

#include <opencv2/imgproc.hpp>
#include <utility>

#include "media/stages/picture.h"

namespace tracksplit {
namespace {

/// In pixels. The smallest face covers several cells, and their means are free of noise.
constexpr int cell_size = 16;
/// A cell's difference is abrupt above this multiple of the recent one, plus this many luma levels.
constexpr double abrupt_ratio = 2;
constexpr double abrupt_margin = 12;

}  // namespace

std::vector<cv::Point> ChangeDetector::find_abrupt_changes(const cv::Mat& luma) {
  const cv::Mat cells =
      reduce_plane(luma, {std::max(luma.cols / cell_size, 1), std::max(luma.rows / cell_size, 1)});
  const cv::Mat previous_cells = std::exchange(previous_cells_, cells);
  if (cells.size() != previous_cells.size()) {
    recent_difference_ = cv::Mat::zeros(cells.size(), cells.type());
    return {};
  }
  cv::Mat difference;
  cv::absdiff(cells, previous_cells, difference);
  std::vector<cv::Point> changes;
  cv::findNonZero(difference > recent_difference_ * abrupt_ratio + abrupt_margin, changes);
  for (cv::Point& change : changes) change = change * cell_size + cv::Point(cell_size, cell_size) / 2;
  // Motion spreads to the neighboring cells. The decay lets it continue after one repeated picture.
  cv::dilate(difference, difference, cv::Mat(), {-1, -1}, 2);
  recent_difference_ = cv::max(difference, recent_difference_ / abrupt_ratio);
  return changes;
}

}  // namespace tracksplit
