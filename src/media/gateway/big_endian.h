#pragma once

#include <fmt/format.h>

#include "media/gateway/media_frame.h"

namespace tracksplit {

class TruncationError : public MediaError {
 public:
  using MediaError::MediaError;
};

/// Reads big-endian fields; throws TruncationError at the end of the input.
class BigEndianReader {
 public:
  /// `description` names the input in errors.
  BigEndianReader(ByteSpan input, const char* description) : input_(input), description_(description) {}

  ByteSpan read_bytes(size_t size) {
    if (size > input_.size()) {
      throw TruncationError(
          fmt::format("truncated {}: expected {} more bytes, found {}", description_, size, input_.size()));
    }
    return std::exchange(input_, input_.subspan(size)).first(size);
  }
  uint64_t read_integer(size_t size) {
    uint64_t value = 0;
    for (const uint8_t byte : read_bytes(size)) value = value << 8 | byte;
    return value;
  }
  ByteSpan get_remaining_bytes() const { return input_; }
  bool empty() const { return input_.empty(); }

 private:
  ByteSpan input_;
  const char* description_;
};

inline void append_big_endian(std::string& output, uint64_t value, size_t size) {
  while (size-- != 0) output.push_back(static_cast<char>(value >> (8 * size)));
}

inline std::string_view as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline ByteSpan as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

}  // namespace tracksplit
