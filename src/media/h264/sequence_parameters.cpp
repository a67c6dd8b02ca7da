#include "media/h264/sequence_parameters.h"

#include <algorithm>
#include <array>

#include "media/h264/bit_reader.h"
#include "media/h264/nal_units.h"

namespace tracksplit::h264 {
namespace {

/// More than the fields before the picture size can take.
constexpr size_t max_parsed_size = 4096;
constexpr int64_t macroblock_size = 16;
constexpr int max_counter_bit_count = 16;
constexpr std::array profiles_with_chroma_format{44,  83,  86,  100, 110, 118, 122,
                                                 128, 134, 135, 138, 139, 244};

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
int64_t read_chroma_format(BitReader& reader, SequenceParameters& parameters) {
  const int64_t chroma_format = reader.read_unsigned();
  parameters.has_separate_color_planes = chroma_format == 3 && reader.read_flag();
  reader.skip_codes(2);  // bit depths
  reader.read_flag();    // qpprime_y_zero_transform_bypass_flag
  if (reader.read_flag()) skip_scaling_lists(reader, chroma_format == 3 ? 12 : 8);
  return chroma_format;
}

int read_counter_bit_count(BitReader& reader) {
  return static_cast<int>(std::min<int64_t>(reader.read_unsigned() + 4, max_counter_bit_count));
}

void read_order_count_fields(BitReader& reader, SequenceParameters& parameters) {
  parameters.order_count_type = reader.read_unsigned();
  if (parameters.order_count_type == 0) parameters.order_count_bit_count = read_counter_bit_count(reader);
  if (parameters.order_count_type != 1) return;
  parameters.has_order_count_delta = !reader.read_flag();
  reader.skip_codes(2);
  reader.skip_codes(reader.read_unsigned());
}

}  // namespace

// Follows section 7.3.2.1.1 of H.264.
std::optional<SequenceParameters> parse_sequence_parameters(std::span<const uint8_t> keyframe) {
  const auto nal_units = split_annex_b(keyframe);
  const auto nal_unit = std::ranges::find(nal_units, NalType::sequence_parameter_set, get_type);
  if (nal_unit == nal_units.end()) return std::nullopt;
  BitReader reader(nal_unit->first(std::min(nal_unit->size(), max_parsed_size)));
  reader.read_bits(8);  // NAL unit header
  const int64_t profile = reader.read_bits(8);
  reader.read_bits(8);  // constraint flags
  SequenceParameters parameters{.level = reader.read_bits(8), .id = reader.read_unsigned()};
  const int64_t chroma_format = std::ranges::count(profiles_with_chroma_format, profile) != 0
                                    ? read_chroma_format(reader, parameters)
                                    : 1;
  parameters.frame_number_bit_count = read_counter_bit_count(reader);
  read_order_count_fields(reader, parameters);
  reader.skip_codes(1);  // max_num_ref_frames
  parameters.allows_frame_number_gaps = reader.read_flag();
  int64_t width = (reader.read_unsigned() + 1) * macroblock_size;
  int64_t height = (reader.read_unsigned() + 1) * macroblock_size;
  parameters.allows_fields = !reader.read_flag();
  const int64_t field_count = parameters.allows_fields ? 2 : 1;
  height *= field_count;
  if (std::max(width, height) > UINT16_MAX) return std::nullopt;
  parameters.macroblock_count = width / macroblock_size * (height / macroblock_size);
  if (parameters.allows_fields) reader.read_flag();  // mb_adaptive_frame_field_flag
  reader.read_flag();                                // direct_8x8_inference_flag
  if (reader.read_flag()) {
    // Cropping, in chroma samples: left, right, top and bottom.
    for (int side = 0; side < 2; ++side)
      width -= reader.read_unsigned() * (chroma_format == 1 || chroma_format == 2 ? 2 : 1);
    for (int side = 0; side < 2; ++side)
      height -= reader.read_unsigned() * field_count * (chroma_format == 1 ? 2 : 1);
  }
  if (reader.is_past_end() || std::min(width, height) < 1) return std::nullopt;
  parameters.picture_size = {static_cast<uint16_t>(width), static_cast<uint16_t>(height)};
  return parameters;
}

}  // namespace tracksplit::h264
