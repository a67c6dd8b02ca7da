#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace tracksplit::h264 {

enum class NalType : uint8_t {
  slice = 1,
  idr_slice = 5,
  sequence_parameter_set = 7,
  picture_parameter_set = 8,
  access_unit_delimiter = 9,
  filler = 12,
};

inline constexpr std::string_view long_start_code("\0\0\0\1", 4);

/// `nal_unit` must not be empty.
inline NalType get_type(std::span<const uint8_t> nal_unit) {
  return static_cast<NalType>(nal_unit[0] & 0x1f);
}

/// Returns the non-empty NAL units of `input`, without their start codes.
std::vector<std::span<const uint8_t>> split_annex_b(std::span<const uint8_t> input);

}  // namespace tracksplit::h264
