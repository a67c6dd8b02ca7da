#pragma once

#include <vector>

#include "base/core/time.h"
#include "media/stages/picture.h"

namespace tracksplit {

/// Finds what may be a face while it enters at the left or right border. The face detector needs over half of
/// a face, so this reports anything that is new there and is dark or has the colour of skin.
class EntryDetector {
 public:
  /// Returns ellipses that cover the entries in a YUV420P picture. Timestamps must increase.
  std::vector<cv::RotatedRect> find_entries(const AVFrame& picture, SourceTime timestamp);

 private:
  struct Entry {
    /// In cells. It touches a border.
    cv::Rect box;
    int max_width = 0;
    /// When it reached `max_width`.
    SourceTime advance_time;
  };

  /// Shifts the background with the picture. What a pan or a cut reveals becomes background.
  void follow_camera(const cv::Mat& cells);
  /// Returns the box of the new, possible skin of each object that touches a border.
  std::vector<cv::Rect> find_new_objects(const cv::Mat& cells) const;
  void update_entries(const std::vector<cv::Rect>& boxes, SourceTime timestamp);
  void update_background(const cv::Mat& cells, Duration interval);

  /// The recent mean Y, U and V of each cell, without the entries.
  cv::Mat background_;
  /// Of the previous picture's cells.
  cv::Mat luma_;
  SourceTime timestamp_;
  std::vector<Entry> entries_;
};

}  // namespace tracksplit
