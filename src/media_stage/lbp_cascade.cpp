#include "media_stage/lbp_cascade.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <bit>
#include <cstring>
#include <opencv2/imgproc.hpp>

namespace tracksplit {
namespace {

constexpr int lane_count = 16;
constexpr int pattern_count = 256;
constexpr int max_cell_area = INT16_MAX / UINT8_MAX;
/// `internalNodes` of a stump: two child indexes, the feature index, and a bit for each pattern.
constexpr size_t feature_index_offset = 2;
constexpr size_t pattern_bits_offset = 3;
constexpr size_t stump_value_count = pattern_bits_offset + pattern_count / 32;
/// cv::CascadeClassifier lowers each stage's threshold by this much.
constexpr double threshold_tolerance = 1e-5;

using Lanes [[gnu::vector_size(2 * lane_count)]] = uint16_t;
using SignedLanes [[gnu::vector_size(2 * lane_count)]] = int16_t;

[[gnu::target("avx2")]] inline Lanes load_lanes(const uint16_t* source) {
  return Lanes(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(source)));
}

/// Returns a byte of the 16 at `table` for each byte of `indexes`, or zero if that has its high bit set.
[[gnu::target("avx2")]] inline Lanes look_up_bytes(const uint8_t* table, Lanes indexes) {
  return Lanes(_mm256_shuffle_epi8(
      _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(table))),
      __m256i(indexes)));
}

/// Returns all ones in each lane where `cell` is below `center`.
[[gnu::target("avx2")]] inline Lanes is_darker(Lanes cell, Lanes center) {
  return Lanes(SignedLanes(cell) < SignedLanes(center));
}

/// Copies the low 16 bits of `count` sums that are `step` apart, in whole vectors.
[[gnu::target("avx2")]] void narrow_sums(const int32_t* sums, int step, int count, uint16_t* target) {
  const auto copy_vectors = [&]<int Step>() {
    for (int index = 0; index < count; index += lane_count) {
      std::array<uint16_t, lane_count> narrowed;
      for (int lane = 0; lane < lane_count; ++lane)
        narrowed[lane] = static_cast<uint16_t>(sums[(index + lane) * Step]);
      std::memcpy(target + index, narrowed.data(), sizeof narrowed);
    }
  };
  step == 1 ? copy_vectors.operator()<1>() : copy_vectors.operator()<2>();
}

}  // namespace

std::optional<LbpCascade> LbpCascade::load(const std::string& path) {
  const cv::FileStorage file(path, cv::FileStorage::READ);
  const cv::FileNode root = file.getFirstTopLevelNode();
  if (!cv::checkHardwareSupport(CV_CPU_AVX2) || root["featureType"].string() != "LBP") return std::nullopt;
  LbpCascade cascade;
  cascade.window_size_ = {root["width"], root["height"]};
  const cv::Rect window({}, cascade.window_size_);
  for (const cv::FileNode& node : root["stages"]) {
    std::optional<Stage> stage = parse_stage(node, root["features"]);
    if (!stage) return std::nullopt;
    for (const Stump& stump : stage->stumps) {
      const cv::Rect cells(stump.first_cell.tl(), stump.first_cell.size() * 3);
      if (cells.empty() || (cells & window) != cells)
        throw std::runtime_error("a feature exceeds the window in cascade_file=" + path);
    }
    cascade.stages_.push_back(std::move(*stage));
  }
  return cascade;
}

std::optional<LbpCascade::Stage> LbpCascade::parse_stage(const cv::FileNode& stage_node,
                                                         const cv::FileNode& features) {
  const cv::FileNode stump_nodes = stage_node["weakClassifiers"];
  // Leaves are within -1 to 1, so that this keeps a stage's score within 16 bits.
  const double score_scale = std::floor(INT16_MAX / (2.0 * static_cast<double>(stump_nodes.size()) + 1)) - 1;
  double threshold = stage_node["stageThreshold"].real() - threshold_tolerance;
  Stage stage;
  for (const cv::FileNode& node : stump_nodes) {
    std::vector<int> values;
    node["internalNodes"] >> values;
    if (values.size() != stump_value_count) return std::nullopt;
    const double match_leaf = node["leafValues"][0];
    const double mismatch_leaf = node["leafValues"][1];
    Stump& stump = stage.stumps.emplace_back();
    features[values[feature_index_offset]]["rect"] >> stump.first_cell;
    if (stump.first_cell.area() > max_cell_area ||
        std::max(std::abs(match_leaf), std::abs(mismatch_leaf)) > 1)
      return std::nullopt;
    // OpenCV sets a bit for each cell that is not darker, so its pattern is the complement.
    for (int pattern = 0; pattern < pattern_count; ++pattern) {
      const int complement = pattern_count - 1 - pattern;
      const int bit = values[pattern_bits_offset + complement / 32] >> complement % 32 & 1;
      stump.matching_patterns[pattern / 8] |= bit << pattern % 8;
    }
    // Scores are rounded up and thresholds down, so rounding never rejects a window.
    stump.match_score = static_cast<int16_t>(std::ceil((match_leaf - mismatch_leaf) * score_scale));
    threshold -= mismatch_leaf;
  }
  stage.min_score = cv::saturate_cast<int16_t>(std::floor(threshold * score_scale));
  return stage;
}

void LbpCascade::prepare_scale(const cv::Mat& image, int step) {
  const cv::Size size = image.size() + cv::Size(1, 1);
  // The padding covers the lanes beyond the last window of a row.
  const int phase_width = static_cast<int>(cv::alignSize(size.width / step + 1, lane_count)) + lane_count;
  wide_sums_.resize(std::max<size_t>(wide_sums_.size(), size.area() + step * phase_width));
  cv::Mat sums(size, CV_32SC1, wide_sums_.data());
  cv::integral(image, sums, CV_32S);
  if (integral_.rows < size.height || integral_.cols < step * phase_width) {
    integral_ = cv::Mat_<uint16_t>::zeros(std::max(integral_.rows, size.height),
                                          std::max(integral_.cols, step * phase_width));
  }
  for (int row = 0; row < size.height; ++row) {
    for (int phase = 0; phase < step; ++phase) {
      narrow_sums(sums.ptr<int32_t>(row) + phase, step, phase_width - lane_count,
                  integral_[row] + phase * phase_width);
    }
  }
  for (Stage& stage : stages_) {
    for (Stump& stump : stage.stumps) {
      for (int index = 0; index < 4; ++index) {
        const int column = stump.first_cell.x + index * stump.first_cell.width;
        stump.column_offsets[index] = column % step * phase_width + column / step;
        stump.row_offsets[index] = (stump.first_cell.y + index * stump.first_cell.height) * integral_.cols;
      }
    }
  }
}

[[gnu::target("avx2")]] uint32_t LbpCascade::evaluate_windows(const uint16_t* origin,
                                                              uint32_t lane_mask) const {
  static constexpr std::array<uint8_t, 16> bit_values{1, 2, 4, 8, 16, 32, 64, 128};
  for (const Stage& stage : stages_) {
    Lanes scores{};
    for (const Stump& stump : stage.stumps) {
      std::array<std::array<Lanes, 3>, 4> strips;
#pragma GCC unroll 4
      for (int row = 0; row < 4; ++row) {
        const uint16_t* const line = origin + stump.row_offsets[row];
#pragma GCC unroll 3
        for (int column = 0; column < 3; ++column) {
          strips[row][column] = load_lanes(line + stump.column_offsets[column + 1]) -
                                load_lanes(line + stump.column_offsets[column]);
        }
      }
      const Lanes center = strips[2][1] - strips[1][1];
      const auto compare_cell = [&](int row, int column) __attribute__((target("avx2"))) {
        return is_darker(strips[row + 1][column] - strips[row][column], center);
      };
      // The pattern's bits run clockwise from the top left: 1 selects the table half, 4 the byte, 3 the bit.
      const Lanes byte_index = (compare_cell(0, 1) & 8) | (compare_cell(0, 2) & 4) |
                               (compare_cell(1, 2) & 2) | (compare_cell(2, 2) & 1);
      const Lanes bit_index = (compare_cell(2, 1) & 4) | (compare_cell(2, 0) & 2) | (compare_cell(1, 0) & 1);
      const Lanes is_upper_half = compare_cell(0, 0);
      const Lanes bytes = (look_up_bytes(&stump.matching_patterns[16], byte_index) & is_upper_half) |
                          (look_up_bytes(stump.matching_patterns.data(), byte_index) & ~is_upper_half);
      const Lanes is_mismatch = Lanes((bytes & look_up_bytes(bit_values.data(), bit_index | 0x8000)) == 0);
      scores += ~is_mismatch & static_cast<uint16_t>(stump.match_score);
    }
    lane_mask &= ~_mm256_movemask_epi8(__m256i(SignedLanes(scores) < stage.min_score));
    if (lane_mask == 0) break;
  }
  return lane_mask;
}

std::vector<cv::Rect> LbpCascade::find_windows(const cv::Mat& image, double scale_step) {
  std::vector<cv::Rect> windows;
  scaled_pixels_.resize(image.total());
  // The scales, their rounding and the steps are those of cv::CascadeClassifier.
  for (double exact_scale = 1;; exact_scale *= scale_step) {
    const auto scale = static_cast<float>(exact_scale);
    const auto enlarge = [scale](int value) { return cvRound(static_cast<float>(value) * scale); };
    const auto reduce = [scale](int value) { return cvRound(static_cast<float>(value) / scale); };
    cv::Mat scaled(reduce(image.rows), reduce(image.cols), CV_8UC1, scaled_pixels_.data());
    if (scaled.cols < window_size_.width || scaled.rows < window_size_.height) return windows;
    cv::resize(image, scaled, scaled.size(), 0, 0, cv::INTER_LINEAR_EXACT);
    const int step = scale >= 2 ? 1 : 2;
    prepare_scale(scaled, step);
    const int window_count = (scaled.cols - window_size_.width) / step + 1;
    for (int row = 0; row + window_size_.height <= scaled.rows; row += step) {
      for (int first_index = 0; first_index < window_count; first_index += lane_count) {
        const int unused_lane_count = std::max(first_index + lane_count - window_count, 0);
        uint32_t mask = evaluate_windows(integral_[row] + first_index, 0x5555'5555U >> 2 * unused_lane_count);
        for (; mask != 0; mask &= mask - 1) {
          windows.emplace_back(enlarge((first_index + std::countr_zero(mask) / 2) * step), enlarge(row),
                               enlarge(window_size_.width), enlarge(window_size_.height));
        }
      }
    }
  }
}

}  // namespace tracksplit

#endif
