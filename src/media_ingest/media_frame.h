#pragma once

#include <functional>
#include <optional>
#include <span>
#include <stdexcept>

#include "core/unit.h"

namespace tracksplit {

using ByteSpan = std::span<const uint8_t>;

/// The encoder's stream is malformed or unsupported. The text is reported to the encoder where possible.
class MediaError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One H.264 access unit in Annex B or one ADTS frame, with the encoder's timestamps.
struct MediaFrame {
  Source source = Source::video;
  bool is_keyframe = false;
  Duration decode_time{};
  /// Presentation time less decode time.
  Duration composition_offset{};
  Bytes payload;
};

using FrameHandler = std::function<void(MediaFrame)>;

/// Extends a counter that wraps at `bit_count` bits to the value nearest to the previous one.
class TimestampUnwrapper {
 public:
  explicit TimestampUnwrapper(int bit_count) : bit_count_(bit_count) {}

  int64_t unwrap(uint64_t value) {
    last_ = last_ ? *last_ + extend_sign(value - static_cast<uint64_t>(*last_), bit_count_) : value;
    // Only a forged stream gets this far; starting over keeps later arithmetic from overflowing.
    if (std::abs(*last_) > max_magnitude) last_ = value;
    return *last_;
  }

  static int64_t extend_sign(uint64_t value, int bit_count) {
    return static_cast<int64_t>(value << (64 - bit_count)) >> (64 - bit_count);
  }

 private:
  static constexpr int64_t max_magnitude = int64_t{1} << 48;

  int bit_count_;
  std::optional<int64_t> last_;
};

}  // namespace tracksplit
