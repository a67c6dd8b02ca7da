#include "media/h264/repeat_frame.h"

#include <algorithm>
#include <bit>

#include "media/h264/bit_reader.h"
#include "media/h264/nal_units.h"

namespace tracksplit::h264 {
namespace {

constexpr size_t max_parsed_size = 64;
constexpr uint8_t reference_bits = 0x60;
/// The highest id, which leaves the encoder's own sets in place.
constexpr uint64_t repeat_parameter_set_id = 255;
constexpr uint64_t predicted_slice_type = 5;

/// Appends one NAL unit to an Annex B stream.
class NalWriter {
 public:
  NalWriter(std::string& output, uint8_t header) : output_(output) {
    output_.append(long_start_code);
    write_bits(header, 8);
  }

  /// Writes the lowest `bit_count` bits of `value`.
  void write_bits(uint64_t value, int bit_count) {
    while (bit_count-- > 0) {
      byte_ = byte_ << 1 | (value >> bit_count & 1);
      if (++bit_index_ % 8 != 0) continue;
      if (byte_ <= 3 && output_.ends_with(long_start_code.substr(0, 2))) output_ += '\3';
      output_ += static_cast<char>(byte_);
    }
  }
  /// Exp-Golomb codes. Zero has the same code as a signed value.
  void write_codes(std::initializer_list<uint64_t> values) {
    for (const uint64_t value : values) {
      const int bit_count = std::bit_width(value + 1);
      write_bits(0, bit_count - 1);
      write_bits(value + 1, bit_count);
    }
  }
  void write_trailing_bits() {
    write_bits(1, 1);
    while (bit_index_ % 8 != 0) write_bits(0, 1);
  }

 private:
  std::string& output_;
  uint8_t byte_ = 0;
  size_t bit_index_ = 0;
};

/// Section 7.3.2.2. A set of its own makes the frame independent of the encoder's CABAC and weighted
/// prediction.
void write_picture_parameters(std::string& output, const SequenceParameters& parameters) {
  NalWriter writer(output, reference_bits | static_cast<uint8_t>(NalType::picture_parameter_set));
  writer.write_codes({repeat_parameter_set_id, static_cast<uint64_t>(parameters.id)});
  writer.write_bits(0, 2);        // CAVLC; no order count of the bottom field
  writer.write_codes({0, 0, 0});  // one slice group; one reference in each list
  writer.write_bits(0, 3);        // no weighted prediction
  writer.write_codes({0, 0, 0});  // default quantizers
  writer.write_bits(0b100, 3);    // slices control deblocking; no constrained intra prediction or redundancy
  writer.write_trailing_bits();
}

/// Sections 7.3.3 and 7.3.4.
void write_skipped_slice(std::string& output, const SequenceParameters& parameters,
                         const RepeatContext& context, int color_plane) {
  NalWriter writer(output, static_cast<uint8_t>(NalType::slice));
  writer.write_codes({0, predicted_slice_type, repeat_parameter_set_id});
  if (parameters.has_separate_color_planes) writer.write_bits(color_plane, 2);
  writer.write_bits(context.last_reference.frame_number + 1, parameters.frame_number_bit_count);
  if (parameters.allows_fields) writer.write_bits(0, 1);  // field_pic_flag
  writer.write_bits(context.last_shown.order_count + 1, parameters.order_count_bit_count);
  if (parameters.has_order_count_delta) writer.write_codes({0});
  writer.write_bits(0b01, 2);  // the default reference count, and a modified list that starts with the source
  const uint64_t distance =
      static_cast<uint64_t>(context.last_reference.frame_number - context.source.frame_number) %
      (uint64_t{1} << parameters.frame_number_bit_count);
  writer.write_codes({0, distance, 3});
  writer.write_codes({0, 1});                                                // slice_qp_delta; no deblocking
  writer.write_codes({static_cast<uint64_t>(parameters.macroblock_count)});  // mb_skip_run
  writer.write_trailing_bits();
}

}  // namespace

std::optional<FrameHeader> parse_frame_header(const SequenceParameters& parameters,
                                              std::span<const uint8_t> frame) {
  for (const std::span<const uint8_t> nal_unit : split_annex_b(frame)) {
    FrameHeader header{.is_idr = get_type(nal_unit) == NalType::idr_slice,
                       .is_reference = (nal_unit[0] & reference_bits) != 0};
    if (!header.is_idr && get_type(nal_unit) != NalType::slice) continue;
    BitReader reader(nal_unit.first(std::min(nal_unit.size(), max_parsed_size)).subspan(1));
    reader.skip_codes(3);  // first_mb_in_slice, slice_type and pic_parameter_set_id
    if (parameters.has_separate_color_planes) reader.read_bits(2);
    header.frame_number = reader.read_bits(parameters.frame_number_bit_count);
    if (parameters.allows_fields && reader.read_flag())
      reader.read_flag();                     // field_pic_flag, bottom_field_flag
    if (header.is_idr) reader.skip_codes(1);  // idr_pic_id
    header.order_count = reader.read_bits(parameters.order_count_bit_count);
    return header;
  }
  return std::nullopt;
}

std::string build_repeat_frame(const SequenceParameters& parameters, const RepeatContext& context) {
  std::string frame;
  write_picture_parameters(frame, parameters);
  for (int plane = 0; plane < (parameters.has_separate_color_planes ? 3 : 1); ++plane)
    write_skipped_slice(frame, parameters, context, plane);
  return frame;
}

}  // namespace tracksplit::h264
