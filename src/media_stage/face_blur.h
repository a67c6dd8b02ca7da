#pragma once

#include <deque>

#include "core/time.h"
#include "media_stage/face_detector.h"
#include "media_stage/picture.h"

namespace tracksplit {

/// Blurs the regions in which a face has been detected recently. Timestamps must increase.
class FaceBlur {
 public:
  explicit FaceBlur(StageParameters& parameters);

  /// Records a picture that is not output, so that its faces stay blurred in the following ones.
  void observe_picture(const AVFrame& picture, SourceTime timestamp);
  void blur_faces(AVFrame& picture, SourceTime timestamp);

 private:
  struct ReducedPicture {
    SourceTime timestamp;
    cv::Mat image;
  };
  struct Detection {
    SourceTime timestamp;
    cv::Rect region;
  };

  bool is_detection_due(const cv::Mat& thumbnail, SourceTime timestamp) const;
  void add_detections(const ReducedPicture& picture);
  /// Returns the detections' regions, with those that mostly overlap replaced by their bounding box.
  std::vector<cv::Rect> merge_regions() const;

  FaceDetector detector_;
  const Duration detection_interval_;
  cv::Size picture_size_;
  /// Of the last picture that was due for detection.
  cv::Mat last_thumbnail_;
  SourceTime last_detection_time_;
  /// Detection waits for an output picture, so that a replay pays only for the pictures that affect it.
  std::deque<ReducedPicture> unexamined_pictures_;
  std::deque<Detection> detections_;
};

}  // namespace tracksplit
