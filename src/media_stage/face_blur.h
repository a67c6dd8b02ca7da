#pragma once

#include <deque>
#include <opencv2/objdetect.hpp>
#include <optional>

#include "core/time.h"
#include "media_stage/picture.h"
#include "media_stage/stage_parameters.h"

namespace tracksplit {

/// Finds frontal faces with an OpenCV cascade and blurs them.
class FaceBlur {
 public:
  /// Throws if the cascade cannot be loaded: a privacy stage must not pass pictures on unexamined.
  explicit FaceBlur(StageParameters& parameters);

  void blur_faces(AVFrame& picture, SourceTime timestamp);

 private:
  struct Detection {
    SourceTime timestamp;
    cv::Rect region;
  };

  bool is_detection_due(const cv::Mat& thumbnail, SourceTime timestamp) const;
  void detect_faces(const cv::Mat& luma, SourceTime timestamp);

  const int detection_size_;
  const Duration detection_interval_;
  cv::CascadeClassifier cascade_;
  /// The picture of the last detection, reduced.
  cv::Mat detected_thumbnail_;
  SourceTime detection_time_;
  cv::Size picture_size_;
  std::deque<Detection> detections_;
};

}  // namespace tracksplit
