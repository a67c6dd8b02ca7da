#pragma once

#include <array>
#include <opencv2/core.hpp>
#include <optional>
#include <vector>

namespace tracksplit {

/// Evaluates an OpenCV cascade of local binary patterns (LBP) on 16 windows at once with AVX2. It accepts
/// every window that cv::CascadeClassifier accepts, in a fraction of the time (journal/media-stage-cost.md).
class LbpCascade {
 public:
  /// `path` must be a file that cv::CascadeClassifier loads. Returns nothing if the CPU lacks AVX2, or if the
  /// cascade has Haar features, deeper trees than stumps, or cells whose sums exceed 15 bits.
  static std::optional<LbpCascade> load(const std::string& path);

  /// Returns the accepted windows of an 8-bit image, ungrouped, at sizes that grow by `scale_step`.
  std::vector<cv::Rect> find_windows(const cv::Mat& image, double scale_step);

 private:
  /// A decision on the pattern of 3 by 3 cells: one bit for each outer cell that is darker than the center.
  struct Stump {
    cv::Rect first_cell;
    /// One bit for each pattern.
    std::array<uint8_t, 32> matching_patterns{};
    /// Added to the stage's score if the pattern matches.
    int16_t match_score = 0;
    /// The cells' corners in `integral_`, relative to the window, at the current scale.
    std::array<int, 4> row_offsets{};
    std::array<int, 4> column_offsets{};
  };
  struct Stage {
    std::vector<Stump> stumps;
    int16_t min_score = 0;
  };

  static std::optional<Stage> parse_stage(const cv::FileNode& stage_node, const cv::FileNode& features);
  /// Fills `integral_` and the stumps' offsets for windows that are `step` pixels apart.
  void prepare_scale(const cv::Mat& image, int step);
  /// Returns the subset of `lane_mask` that passes every stage. It has two bits for each of the 16 windows
  /// that start at `origin` in `integral_`.
  uint32_t evaluate_windows(const uint16_t* origin, uint32_t lane_mask) const;

  cv::Size window_size_;
  std::vector<Stage> stages_;
  /// The integral image modulo 2^16. With a step of 2, each row holds its even columns and then its odd ones,
  /// so that the same corner of neighboring windows is contiguous.
  cv::Mat_<uint16_t> integral_;
  /// Reused by each scale.
  std::vector<uint8_t> scaled_pixels_;
  std::vector<int32_t> wide_sums_;
};

}  // namespace tracksplit
