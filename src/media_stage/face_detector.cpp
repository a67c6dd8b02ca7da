#include "media_stage/face_detector.h"

#include <opencv2/imgproc.hpp>

namespace tracksplit {
namespace {

constexpr double cascade_scale_step = 1.2;
/// Low, because a missed face costs more than a needless blur.
constexpr int cascade_neighbor_count = 1;
/// How far windows of one face may differ, as a share of their size; the value of cv::CascadeClassifier.
constexpr double grouping_tolerance = 0.2;

}  // namespace

FaceDetector::FaceDetector(StageParameters& parameters)
    : detection_size_(parameters.take_integer("detection_size", 480, 64, 4096)) {
  // The node's cores are shared out by reservation, so OpenCV must not start a thread for each.
  cv::setNumThreads(0);
  const std::string path =
      parameters.take_text("cascade_file", "/usr/share/opencv4/lbpcascades/lbpcascade_frontalface.xml");
  if (!classifier_.load(path)) throw std::runtime_error("cannot load cascade_file=" + path);
#ifdef __x86_64__
  lbp_cascade_ = LbpCascade::load(path);
#endif
}

cv::Mat FaceDetector::reduce_picture(const cv::Mat& luma) const {
  const auto get_scale = [this](const cv::Mat& image) {
    return static_cast<double>(detection_size_) / std::max(image.cols, image.rows);
  };
  // Area averaging is fast only for a factor of 2, and interpolation skips no pixel below that factor.
  cv::Mat image = luma;
  while (get_scale(image) <= 0.5 && std::min(image.cols, image.rows) > 1) {
    cv::resize(image, image, {}, 0.5, 0.5, cv::INTER_AREA);
  }
  const double scale = std::min(get_scale(image), 1.0);
  cv::Mat reduced;
  cv::resize(image, reduced,
             {std::max(cvRound(image.cols * scale), 1), std::max(cvRound(image.rows * scale), 1)});
  return reduced;
}

std::vector<cv::Rect> FaceDetector::find_faces(const cv::Mat& image) {
  // Small windows are two pixels apart. Shifting them between calls keeps a still face from staying between
  // two.
  const int phase = call_count_++ % 4;
  const cv::Point offset(std::min(phase % 2, image.cols - 1), std::min(phase / 2, image.rows - 1));
  std::vector<cv::Rect> faces = run_cascade(image(cv::Rect(offset, cv::Point(image.size()))));
  for (cv::Rect& face : faces) face += offset;
  return faces;
}

std::vector<cv::Rect> FaceDetector::run_cascade(const cv::Mat& image) {
  std::vector<cv::Rect> faces;
#ifdef __x86_64__
  if (lbp_cascade_) {
    faces = lbp_cascade_->find_windows(image, cascade_scale_step);
    cv::groupRectangles(faces, cascade_neighbor_count, grouping_tolerance);
    return faces;
  }
#endif
  classifier_.detectMultiScale(image, faces, cascade_scale_step, cascade_neighbor_count);
  return faces;
}

}  // namespace tracksplit
