#include "media/h264/repeat_frame.h"

#include <algorithm>

#include "media/h264/bit_reader.h"
#include "media/h264/nal_writer.h"

namespace tracksplit::h264 {
namespace {

constexpr size_t max_parsed_size = 64;
/// The highest id, which leaves the encoder's own sets in place.
constexpr uint64_t repeat_parameter_set_id = 255;
constexpr uint64_t predicted_slice_type = 5;

/// Sections 7.3.3 and 7.3.4.
void write_skipped_slice(std::string& output, const SequenceParameters& parameters,
                         const RepeatContext& context, int color_plane) {
  NalWriter writer(output,
                   (context.is_reference ? reference_bits : 0) | static_cast<uint8_t>(NalType::slice));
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
  if (context.is_reference) writer.write_bits(0, 1);                         // marking by the sliding window
  writer.write_codes({0, 1});                                                // slice_qp_delta; no deblocking
  writer.write_codes({static_cast<uint64_t>(parameters.macroblock_count)});  // mb_skip_run
  writer.write_trailing_bits();
}

/// `reader` is at the start of a slice header.
void skip_to_frame_number(BitReader& reader, const SequenceParameters& parameters) {
  reader.skip_codes(3);  // first_mb_in_slice, slice_type and pic_parameter_set_id
  if (parameters.has_separate_color_planes) reader.read_bits(2);
}

void write_shifted_slice(std::string& output, const SequenceParameters& parameters,
                         std::span<const uint8_t> nal_unit, int64_t offset) {
  NalWriter writer(output, nal_unit[0]);
  BitReader reader(nal_unit.subspan(1));
  skip_to_frame_number(reader, parameters);
  std::vector<uint8_t> bytes = reader.get_bytes();
  int64_t frame_number = reader.read_bits(parameters.frame_number_bit_count) + offset;
  for (int count = 1; count <= parameters.frame_number_bit_count; ++count, frame_number >>= 1) {
    const size_t index = reader.get_bit_index() - count;
    const uint8_t mask = 0x80 >> index % 8;
    bytes.at(index / 8) = (bytes.at(index / 8) & ~mask) | (frame_number % 2 != 0 ? mask : 0);
  }
  for (const uint8_t byte : bytes) writer.write_byte(byte);
}

}  // namespace

std::optional<FrameHeader> parse_frame_header(const SequenceParameters& parameters,
                                              std::span<const uint8_t> frame) {
  for (const std::span<const uint8_t> nal_unit : split_annex_b(frame)) {
    FrameHeader header{.is_idr = get_type(nal_unit) == NalType::idr_slice,
                       .is_reference = (nal_unit[0] & reference_bits) != 0};
    if (!header.is_idr && get_type(nal_unit) != NalType::slice) continue;
    BitReader reader(nal_unit.first(std::min(nal_unit.size(), max_parsed_size)).subspan(1));
    skip_to_frame_number(reader, parameters);
    header.frame_number = reader.read_bits(parameters.frame_number_bit_count);
    header.is_field = parameters.allows_fields && reader.read_flag();
    if (header.is_field) reader.read_flag();  // bottom_field_flag
    if (header.is_idr) reader.skip_codes(1);  // idr_pic_id
    header.order_count = reader.read_bits(parameters.order_count_bit_count);
    return header;
  }
  return std::nullopt;
}

std::string build_repeat_frame(const SequenceParameters& parameters, const RepeatContext& context) {
  std::string frame;
  // A set of its own makes the frame independent of the encoder's CABAC and weighted prediction.
  write_picture_parameters(frame, repeat_parameter_set_id, parameters.id);
  for (int plane = 0; plane < (parameters.has_separate_color_planes ? 3 : 1); ++plane)
    write_skipped_slice(frame, parameters, context, plane);
  return frame;
}

std::string shift_frame_number(const SequenceParameters& parameters, std::span<const uint8_t> frame,
                               int64_t offset) {
  std::string output;
  for (const std::span<const uint8_t> nal_unit : split_annex_b(frame)) {
    if (get_type(nal_unit) == NalType::slice) {
      write_shifted_slice(output, parameters, nal_unit, offset);
    } else {
      output.append(long_start_code).append(nal_unit.begin(), nal_unit.end());
    }
  }
  return output;
}

}  // namespace tracksplit::h264
