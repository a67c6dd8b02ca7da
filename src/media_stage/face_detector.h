#pragma once

#include <opencv2/objdetect.hpp>

#include "media_stage/lbp_cascade.h"
#include "media_stage/stage_parameters.h"

namespace tracksplit {

/// Finds frontal faces with an OpenCV cascade.
class FaceDetector {
 public:
  /// Throws if the cascade cannot be loaded: a privacy stage must not pass pictures on unexamined.
  explicit FaceDetector(StageParameters& parameters);

  /// Returns a copy of `luma` whose longer side is at most `detection_size`.
  cv::Mat reduce_picture(const cv::Mat& luma) const;
  /// `image` is a result of reduce_picture.
  std::vector<cv::Rect> find_faces(const cv::Mat& image);

 private:
  std::vector<cv::Rect> run_cascade(const cv::Mat& image);

  const int detection_size_;
  uint8_t call_count_ = 0;
  cv::CascadeClassifier classifier_;
  /// Replaces `classifier_` for the cascades that it supports.
  std::optional<LbpCascade> lbp_cascade_;
};

}  // namespace tracksplit
