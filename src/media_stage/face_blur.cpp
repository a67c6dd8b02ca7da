#include "media_stage/face_blur.h"

#include <opencv2/imgproc.hpp>
#include <utility>

namespace tracksplit {
namespace {

/// A region stays blurred for this long, which covers frames in which the detector misses the face.
constexpr Duration detection_hold_time = 600ms;
/// On each side, as a share of the face's size. It covers hair, ears and motion between detections.
constexpr double region_margin = 0.3;
/// A region keeps only this many samples across.
constexpr int blur_cell_count = 5;
/// Two regions are merged if they share this much of their bounding box, which then covers little else.
constexpr double same_face_overlap = 0.7;
constexpr int thumbnail_size = 32;
/// A mean luma difference above this is a cut, after which new faces must not wait for the next interval.
constexpr double cut_threshold = 12;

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

void blur_region(AVFrame& picture, const cv::Rect& region) {
  for (int index = 0; index < color_plane_count; ++index) {
    const cv::Mat plane = get_plane(picture, index);
    const int divisor = index == 0 ? 1 : 2;
    const cv::Rect area = cv::Rect(region.tl() / divisor, region.br() / divisor) & cv::Rect({}, plane.size());
    if (area.empty()) continue;
    cv::resize(average_cells(plane(area)), plane(area), area.size(), 0, 0, cv::INTER_LINEAR);
  }
}

template <class Item>
void erase_expired(std::deque<Item>& items, SourceTime timestamp) {
  while (!items.empty() && timestamp - items.front().timestamp > detection_hold_time) items.pop_front();
}

}  // namespace

FaceBlur::FaceBlur(StageParameters& parameters)
    : detector_(parameters),
      detection_interval_(parameters.take_integer("detection_interval_ms", 0, 0, 500) * 1ms) {}

void FaceBlur::observe_picture(const AVFrame& picture, SourceTime timestamp) {
  const cv::Mat luma = get_plane(picture, 0);
  if (std::exchange(picture_size_, luma.size()) != luma.size()) {
    last_thumbnail_.release();
    unexamined_pictures_.clear();
    detections_.clear();
  }
  cv::Mat thumbnail;
  cv::resize(luma, thumbnail, {thumbnail_size, thumbnail_size}, 0, 0, cv::INTER_LINEAR);
  if (is_detection_due(thumbnail, timestamp)) {
    last_thumbnail_ = thumbnail;
    last_detection_time_ = timestamp;
    unexamined_pictures_.push_back({.timestamp = timestamp, .image = detector_.reduce_picture(luma)});
  }
  erase_expired(unexamined_pictures_, timestamp);
  erase_expired(detections_, timestamp);
}

void FaceBlur::blur_faces(AVFrame& picture, SourceTime timestamp) {
  observe_picture(picture, timestamp);
  for (const ReducedPicture& reduced : std::exchange(unexamined_pictures_, {})) add_detections(reduced);
  for (const cv::Rect& region : merge_regions()) blur_region(picture, region);
}

bool FaceBlur::is_detection_due(const cv::Mat& thumbnail, SourceTime timestamp) const {
  return last_thumbnail_.empty() || timestamp - last_detection_time_ >= detection_interval_ ||
         cv::norm(thumbnail, last_thumbnail_, cv::NORM_L1) > cut_threshold * thumbnail.total();
}

void FaceBlur::add_detections(const ReducedPicture& picture) {
  const double scale = static_cast<double>(picture_size_.width) / picture.image.cols;
  for (const cv::Rect2d face : detector_.find_faces(picture.image)) {
    const cv::Point2d margin(face.width * region_margin, face.height * region_margin);
    detections_.push_back({.timestamp = picture.timestamp,
                           .region = cv::Rect2d((face.tl() - margin) * scale, (face.br() + margin) * scale)});
  }
}

std::vector<cv::Rect> FaceBlur::merge_regions() const {
  std::vector<cv::Rect> regions;
  for (const Detection& detection : detections_) {
    const cv::Rect& region = detection.region;
    const auto same_face = std::ranges::find_if(regions, [&](const cv::Rect& other) {
      return (region & other).area() >= same_face_overlap * (region | other).area();
    });
    if (same_face == regions.end()) {
      regions.push_back(region);
    } else {
      *same_face |= region;
    }
  }
  return regions;
}

}  // namespace tracksplit
