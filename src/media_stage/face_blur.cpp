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
constexpr double same_face_overlap = 0.85;
constexpr double cascade_scale_step = 1.2;
/// Low, because a missed face costs more than a needless blur.
constexpr int cascade_neighbor_count = 1;
constexpr int thumbnail_size = 32;
/// A mean luma difference above this is a cut, after which new faces must not wait for the next interval.
constexpr double cut_threshold = 12;

void blur_region(AVFrame& picture, const cv::Rect& region) {
  for (int index = 0; index < color_plane_count; ++index) {
    const cv::Mat plane = get_plane(picture, index);
    const int divisor = index == 0 ? 1 : 2;
    const cv::Rect area = cv::Rect(region.tl() / divisor, region.br() / divisor) & cv::Rect({}, plane.size());
    if (area.empty()) continue;
    cv::Mat cells;
    cv::resize(plane(area), cells, {blur_cell_count, blur_cell_count}, 0, 0, cv::INTER_AREA);
    cv::resize(cells, plane(area), area.size(), 0, 0, cv::INTER_LINEAR);
  }
}

}  // namespace

FaceBlur::FaceBlur(StageParameters& parameters)
    : detection_size_(parameters.take_integer("detection_size", 480, 64, 4096)),
      detection_interval_(parameters.take_integer("detection_interval_ms", 90, 0, 500) * 1ms) {
  // The node's cores are shared out by reservation, so OpenCV must not start a thread for each.
  cv::setNumThreads(0);
  const std::string path =
      parameters.take_text("cascade_file", "/usr/share/opencv4/lbpcascades/lbpcascade_frontalface.xml");
  if (!cascade_.load(path)) throw std::runtime_error("cannot load cascade_file=" + path);
}

void FaceBlur::blur_faces(AVFrame& picture, SourceTime timestamp) {
  const cv::Mat luma = get_plane(picture, 0);
  if (std::exchange(picture_size_, luma.size()) != luma.size()) {
    detections_.clear();
    detected_thumbnail_.release();
  }
  cv::Mat thumbnail;
  cv::resize(luma, thumbnail, {thumbnail_size, thumbnail_size}, 0, 0, cv::INTER_LINEAR);
  if (is_detection_due(thumbnail, timestamp)) {
    detect_faces(luma, timestamp);
    detected_thumbnail_ = thumbnail;
    detection_time_ = timestamp;
  }
  while (!detections_.empty() && timestamp - detections_.front().timestamp > detection_hold_time)
    detections_.pop_front();
  for (const Detection& detection : detections_) blur_region(picture, detection.region);
}

bool FaceBlur::is_detection_due(const cv::Mat& thumbnail, SourceTime timestamp) const {
  return detected_thumbnail_.empty() || timestamp - detection_time_ >= detection_interval_ ||
         cv::norm(thumbnail, detected_thumbnail_, cv::NORM_L1) > cut_threshold * thumbnail.total();
}

void FaceBlur::detect_faces(const cv::Mat& luma, SourceTime timestamp) {
  const double scale = std::min(1.0, static_cast<double>(detection_size_) / std::max(luma.cols, luma.rows));
  cv::Mat reduced;
  cv::resize(luma, reduced, {}, scale, scale, cv::INTER_AREA);
  std::vector<cv::Rect> faces;
  cascade_.detectMultiScale(reduced, faces, cascade_scale_step, cascade_neighbor_count);
  for (const cv::Rect2d face : faces) {
    const cv::Point2d margin(face.width * region_margin, face.height * region_margin);
    const cv::Rect region = cv::Rect2d((face.tl() - margin) / scale, (face.br() + margin) / scale);
    // An earlier region of the same face is replaced, so that a still face is blurred once.
    std::erase_if(detections_, [&](const Detection& earlier) {
      return (earlier.region & region).area() >= same_face_overlap * earlier.region.area();
    });
    detections_.push_back({.timestamp = timestamp, .region = region});
  }
}

}  // namespace tracksplit
