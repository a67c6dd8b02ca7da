#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tracksplit::h264 {

/// Reads the bits of a NAL unit without its emulation prevention bytes. Beyond the end it returns zeros.
class BitReader {
 public:
  explicit BitReader(std::span<const uint8_t> nal_unit) {
    for (size_t index = 0; index < nal_unit.size(); ++index) {
      const bool is_escape =
          index >= 2 && nal_unit[index] == 3 && nal_unit[index - 1] == 0 && nal_unit[index - 2] == 0;
      if (!is_escape) bytes_.push_back(nal_unit[index]);
    }
  }

  const std::vector<uint8_t>& get_bytes() const { return bytes_; }
  size_t get_bit_index() const { return bit_index_; }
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

}  // namespace tracksplit::h264
