#include "media/stages/blur.h"

#include <opencv2/imgproc.hpp>

namespace tracksplit {
namespace {

/// A region keeps only this many samples across.
constexpr int blur_cell_count = 4;

/// Several times faster than cv::INTER_AREA, which is not vectorized for such ratios.
cv::Mat average_cells(const cv::Mat& image) {
  cv::Mat_<uint8_t> cells(std::min(blur_cell_count, image.rows), std::min(blur_cell_count, image.cols));
  for (int row = 0; row < cells.rows; ++row) {
    for (int column = 0; column < cells.cols; ++column) {
      const cv::Mat cell =
          image(cv::Range(row * image.rows / cells.rows, (row + 1) * image.rows / cells.rows),
                cv::Range(column * image.cols / cells.cols, (column + 1) * image.cols / cells.cols));
      cells(row, column) = cv::saturate_cast<uint8_t>(cv::sum(cell)[0] / static_cast<double>(cell.total()));
    }
  }
  return cells;
}

cv::Mat blur_samples(const cv::Mat& samples) {
  cv::Mat blurred;
  cv::resize(average_cells(samples), blurred, samples.size());
  return blurred;
}

float get_plane_scale(int index) { return index == 0 ? 1 : 0.5F; }

}  // namespace

void blur_ellipse(AVFrame& picture, const cv::RotatedRect& ellipse) {
  for (int index = 0; index < color_plane_count; ++index) {
    const cv::Mat plane = get_plane(picture, index);
    const float scale = get_plane_scale(index);
    cv::RotatedRect region(ellipse.center * scale, ellipse.size * scale, ellipse.angle);
    const cv::Point2f radius = cv::Point2f(0.5F, 0.5F) * std::max(region.size.width, region.size.height);
    const cv::Rect area =
        cv::Rect2f(region.center - radius, region.center + radius) & cv::Rect2f({}, cv::Size2f(plane.size()));
    const cv::Mat samples = plane(area & cv::Rect({}, plane.size()));
    if (samples.empty()) continue;
    cv::Mat mask = cv::Mat::zeros(samples.size(), CV_8UC1);
    region.center -= cv::Point2f(area.tl());
    cv::ellipse(mask, region, 1, cv::FILLED);
    blur_samples(samples).copyTo(samples, mask);
  }
}

void blur_rectangle(AVFrame& picture, const cv::Rect2f& rectangle) {
  for (int index = 0; index < color_plane_count; ++index) {
    const cv::Mat plane = get_plane(picture, index);
    const cv::Point2f start = rectangle.tl() * get_plane_scale(index);
    const cv::Point2f end = rectangle.br() * get_plane_scale(index);
    const cv::Rect area(cv::Point(cvFloor(start.x), cvFloor(start.y)),
                        cv::Point(cvCeil(end.x), cvCeil(end.y)));
    const cv::Mat samples = plane(area & cv::Rect({}, plane.size()));
    if (!samples.empty()) blur_samples(samples).copyTo(samples);
  }
}

}  // namespace tracksplit
