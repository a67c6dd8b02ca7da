#pragma once

#include "media/stages/neural_network.h"
#include "media/stages/picture.h"

namespace tracksplit {

struct Face {
  cv::Point2f center;
  /// The side of the square from the eyebrows to the chin, in pixels.
  float size = 0;
  /// Of the line through the eyes, clockwise in radians.
  float angle = 0;
  /// From 0 to 1.
  float score = 0;
  bool is_dark = false;

  /// Noise and compression then lower the score, and make the position less exact.
  bool is_small_and_dark() const;
  bool overlaps(const Face& other) const;
};

/// Finds faces in YUV420P pictures with the full-range model of BlazeFace.
class FaceDetector {
 public:
  /// A scan sees the picture with a longer side of `scan_size`. Zero selects one that finds faces of 48
  /// pixels.
  explicit FaceDetector(int scan_size);

  /// Returns what may be faces in the whole picture, the likeliest first.
  std::vector<Face> scan_picture(const AVFrame& picture);
  /// Returns the region of the last scanned picture, around `center`, that scan_window takes.
  cv::Rect get_window(cv::Point center) const;
  /// The same as scan_picture, for the small faces in a result of get_window.
  std::vector<Face> scan_window(const AVFrame& picture, const cv::Rect& window);
  /// Returns the best face near `expected`. That region is enlarged, turned upright and brightened, so the
  /// score is more reliable than a scan's, at a small fraction of its cost.
  Face examine_face(const AVFrame& picture, const Face& expected);
  /// Returns whether a result of examine_face also scores as a face in a closer or a wider view.
  bool confirm_face(const AVFrame& picture, const Face& face);

 private:
  struct ScanLevel {
    cv::Size size;
    NeuralNetwork network;
  };

  void create_scan_levels();

  const int scan_size_;
  NeuralNetwork crop_network_;
  NeuralNetwork window_network_;
  cv::Size picture_size_;
  /// For pictures of `picture_size_`, by descending size.
  std::vector<ScanLevel> scan_levels_;
};

}  // namespace tracksplit
