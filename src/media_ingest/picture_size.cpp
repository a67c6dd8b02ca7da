#include "media_ingest/picture_size.h"

#include <algorithm>
#include <array>

#include "media_ingest/h264.h"

namespace tracksplit {
namespace {

/// More than the fields before the picture size can take.
constexpr size_t max_parsed_size = 4096;
constexpr int64_t macroblock_size = 16;
constexpr std::array profiles_with_chroma_format{44,  83,  86,  100, 110, 118, 122,
                                                 128, 134, 135, 138, 139, 244};

/// Reads the bits of a NAL unit without its emulation prevention bytes. Beyond the end it returns zeros.
class BitReader {
 public:
  explicit BitReader(ByteSpan nal_unit) {
    for (size_t index = 0; index < nal_unit.size(); ++index) {
      const bool is_escape =
          index >= 2 && nal_unit[index] == 3 && nal_unit[index - 1] == 0 && nal_unit[index - 2] == 0;
      if (!is_escape) bytes_.push_back(nal_unit[index]);
    }
  }

  bool is_past_end() const { return bit_index_ > 8 * bytes_.size(); }

  int64_t read_bits(int bit_count) {
    int64_t value = 0;
    for (; bit_count > 0; --bit_count, ++bit_index_) {
      const size_t index = bit_index_ / 8;
      value = value << 1 | (index < bytes_.size() ? bytes_[index] >> (7 - bit_index_ % 8) & 1 : 0);
    }
    return value;
  }
  bool read_flag() { return read_bits(1) != 0; }
  /// Exp-Golomb codes.
  int64_t read_unsigned() {
    int zero_count = 0;
    while (zero_count < 32 && !read_flag()) ++zero_count;
    return (int64_t{1} << zero_count) - 1 + read_bits(zero_count);
  }
  int64_t read_signed() {
    const int64_t code = read_unsigned();
    return code % 2 != 0 ? (code + 1) / 2 : -code / 2;
  }
  void skip_codes(int64_t code_count) {
    for (; code_count > 0 && !is_past_end(); --code_count) read_unsigned();
  }

 private:
  std::vector<uint8_t> bytes_;
  size_t bit_index_ = 0;
};

void skip_scaling_lists(BitReader& reader, int list_count) {
  for (int list_index = 0; list_index < list_count; ++list_index) {
    if (!reader.read_flag()) continue;
    int64_t scale = 8;
    for (int index = 0; index < (list_index < 6 ? 16 : 64) && scale != 0; ++index) {
      scale = (scale + reader.read_signed()) & 0xff;
    }
  }
}

/// Returns chroma_format_idc.
int64_t read_chroma_format(BitReader& reader) {
  const int64_t chroma_format = reader.read_unsigned();
  if (chroma_format == 3) reader.read_flag();  // separate_colour_plane_flag
  reader.skip_codes(2);                        // bit depths
  reader.read_flag();                          // qpprime_y_zero_transform_bypass_flag
  if (reader.read_flag()) skip_scaling_lists(reader, chroma_format == 3 ? 12 : 8);
  return chroma_format;
}

void skip_picture_order_fields(BitReader& reader) {
  const int64_t type = reader.read_unsigned();
  if (type == 0) reader.skip_codes(1);
  if (type != 1) return;
  reader.read_flag();
  reader.skip_codes(2);
  reader.skip_codes(reader.read_unsigned());
}

}  // namespace

// Follows section 7.3.2.1.1 of H.264.
std::optional<PictureSize> parse_picture_size(ByteSpan keyframe) {
  const std::vector<ByteSpan> nal_units =
      split_annex_b(keyframe.first(std::min(keyframe.size(), max_parsed_size)));
  if (nal_units.empty()) return std::nullopt;
  BitReader reader(nal_units.front());
  reader.read_bits(8);  // NAL unit header
  const int64_t profile = reader.read_bits(8);
  reader.read_bits(16);  // constraint flags and level
  reader.skip_codes(1);  // seq_parameter_set_id
  const int64_t chroma_format =
      std::ranges::count(profiles_with_chroma_format, profile) != 0 ? read_chroma_format(reader) : 1;
  reader.skip_codes(1);  // log2_max_frame_num_minus4
  skip_picture_order_fields(reader);
  reader.skip_codes(1);  // max_num_ref_frames
  reader.read_flag();    // gaps_in_frame_num_value_allowed_flag
  int64_t width = (reader.read_unsigned() + 1) * macroblock_size;
  int64_t height = (reader.read_unsigned() + 1) * macroblock_size;
  const int64_t field_count = reader.read_flag() ? 1 : 2;
  height *= field_count;
  if (field_count == 2) reader.read_flag();  // mb_adaptive_frame_field_flag
  reader.read_flag();                        // direct_8x8_inference_flag
  if (reader.read_flag()) {
    // Cropping, in chroma samples: left, right, top and bottom.
    for (int side = 0; side < 2; ++side)
      width -= reader.read_unsigned() * (chroma_format == 1 || chroma_format == 2 ? 2 : 1);
    for (int side = 0; side < 2; ++side)
      height -= reader.read_unsigned() * field_count * (chroma_format == 1 ? 2 : 1);
  }
  if (reader.is_past_end() || std::min(width, height) < 1 || std::max(width, height) > UINT16_MAX)
    return std::nullopt;
  return PictureSize{static_cast<uint16_t>(width), static_cast<uint16_t>(height)};
}

}  // namespace tracksplit
