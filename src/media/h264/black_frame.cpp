#include "media/h264/black_frame.h"

#include <algorithm>

#include "media/h264/nal_writer.h"

namespace tracksplit::h264 {
namespace {

constexpr uint64_t macroblock_size = 16;
constexpr uint64_t high_profile = 100;
constexpr uint64_t intra_slice_type = 7;
constexpr uint64_t pcm_macroblock_type = 25;
/// Intra_16x16 with DC prediction and no coded coefficients.
constexpr uint64_t predicted_macroblock_type = 3;

uint64_t count_macroblocks(uint64_t length) { return (length + macroblock_size - 1) / macroblock_size; }

/// Section 7.3.2.1.1.
void write_sequence_parameters(std::string& output, int64_t level, uint64_t width, uint64_t height) {
  NalWriter writer(output, reference_bits | static_cast<uint8_t>(NalType::sequence_parameter_set));
  writer.write_bits(high_profile << 16 | level, 24);
  writer.write_codes({0, 1, 0, 0});  // id; 4:2:0; 8 bits
  writer.write_bits(0, 2);           // no transform bypass or scaling matrix
  writer.write_codes({0, 2, 1});     // frame_num of 4 bits; output in decode order; one reference frame
  writer.write_bits(0, 1);           // no gaps in frame_num
  writer.write_codes({count_macroblocks(width) - 1, count_macroblocks(height) - 1});
  writer.write_bits(0b111, 3);  // only frames; direct_8x8_inference_flag; cropping
  writer.write_codes({0, -width % macroblock_size / 2, 0, -height % macroblock_size / 2});
  writer.write_bits(0b11'00000001, 10);  // usability information: square samples
  writer.write_bits(0, 8);               // and nothing else
  writer.write_trailing_bits();
}

/// Sections 7.3.3 and 7.3.5. The first macroblock has raw samples, from which all others are predicted.
void write_slice(std::string& output, uint64_t column_count, uint64_t row_count, uint64_t picture_id) {
  NalWriter writer(output, reference_bits | static_cast<uint8_t>(NalType::idr_slice));
  writer.write_codes({0, intra_slice_type, 0});
  writer.write_bits(0, 4);  // frame_num
  writer.write_codes({picture_id});
  writer.write_bits(0, 2);                          // dec_ref_pic_marking
  writer.write_codes({0, 1, pcm_macroblock_type});  // slice_qp_delta; no deblocking
  writer.align_to_byte();
  constexpr uint64_t luma_sample_count = macroblock_size * macroblock_size;
  for (uint64_t index = 0; index < luma_sample_count * 3 / 2; ++index)
    writer.write_bits(index < luma_sample_count ? 16 : 128, 8);
  for (uint64_t index = 1; index < column_count * row_count; ++index) {
    writer.write_codes({predicted_macroblock_type, 0, 0});  // DC prediction of chroma; mb_qp_delta
    // The coeff_token for no coefficients is longer next to raw samples (table 9-5).
    index == 1 || index == column_count ? writer.write_bits(0b000011, 6) : writer.write_bits(1, 1);
  }
  writer.write_trailing_bits();
}

}  // namespace

std::string build_black_frame(const SequenceParameters& parameters, uint64_t index) {
  const uint64_t width = std::max(parameters.picture_size.width / 2 * 2, 2);
  const uint64_t height = std::max(parameters.picture_size.height / 2 * 2, 2);
  std::string frame;
  write_sequence_parameters(frame, parameters.level, width, height);
  write_picture_parameters(frame, 0, 0);
  write_slice(frame, count_macroblocks(width), count_macroblocks(height), index % 2);
  return frame;
}

}  // namespace tracksplit::h264
