#pragma once

#include <bit>
#include <string>

#include "media/h264/nal_units.h"

namespace tracksplit::h264 {

/// nal_ref_idc in a NAL unit's header.
inline constexpr uint8_t reference_bits = 0x60;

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
      if (++bit_index_ % 8 == 0) write_byte(byte_);
    }
  }
  /// The writer must be at a byte boundary.
  void write_byte(uint8_t byte) {
    if (byte <= 3 && output_.ends_with(long_start_code.substr(0, 2))) output_ += '\3';
    output_ += static_cast<char>(byte);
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
    align_to_byte();
  }
  void align_to_byte() {
    while (bit_index_ % 8 != 0) write_bits(0, 1);
  }

 private:
  std::string& output_;
  uint8_t byte_ = 0;
  size_t bit_index_ = 0;
};

/// Section 7.3.2.2, with the simplest coding tools.
inline void write_picture_parameters(std::string& output, uint64_t id, uint64_t sequence_parameters_id) {
  NalWriter writer(output, reference_bits | static_cast<uint8_t>(NalType::picture_parameter_set));
  writer.write_codes({id, sequence_parameters_id});
  writer.write_bits(0, 2);        // CAVLC; no order count of the bottom field
  writer.write_codes({0, 0, 0});  // one slice group; one reference in each list
  writer.write_bits(0, 3);        // no weighted prediction
  writer.write_codes({0, 0, 0});  // default quantizers
  writer.write_bits(0b100, 3);    // slices control deblocking; no constrained intra prediction or redundancy
  writer.write_trailing_bits();
}

}  // namespace tracksplit::h264
