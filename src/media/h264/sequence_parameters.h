#pragma once

#include <span>

#include "base/core/picture_size.h"

namespace tracksplit::h264 {

/// The fields of a sequence parameter set that give the picture size and the layout of slice headers.
struct SequenceParameters {
  /// level_idc.
  int64_t level = 0;
  int64_t id = 0;
  bool has_separate_color_planes = false;
  int frame_number_bit_count = 0;
  /// pic_order_cnt_type.
  int64_t order_count_type = 0;
  /// Of pic_order_cnt_lsb; zero unless `order_count_type` is 0.
  int order_count_bit_count = 0;
  /// Slices have delta_pic_order_cnt.
  bool has_order_count_delta = false;
  bool allows_frame_number_gaps = false;
  bool allows_fields = false;
  int64_t macroblock_count = 0;
  /// After cropping.
  PictureSize picture_size;
};

/// Parses the first sequence parameter set of a keyframe in Annex B. Returns nothing if it has no valid one.
std::optional<SequenceParameters> parse_sequence_parameters(std::span<const uint8_t> keyframe);

}  // namespace tracksplit::h264
