#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/wire/error_message.h"

namespace tracksplit {

/// A ProtocolError for which the peer receives `code` instead of malformed_message.
class CodedProtocolError : public ProtocolError {
 public:
  CodedProtocolError(ErrorCode code, const std::string& message) : ProtocolError(message), code_(code) {}
  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

/// Splits a byte stream into frames. A frame that lies within one input is a slice of it; any other is
/// assembled in a buffer of its own size. Between frames the splitter holds no buffer.
class FrameSplitter {
 public:
  /// take_frame must have returned nothing since the previous call.
  void add_input(Bytes input);
  /// Throws CodedProtocolError for an unknown version or a body above `max_body_size`.
  std::optional<Frame> take_frame(size_t max_body_size);
  /// Returns all input as one frame of type zero.
  std::optional<Frame> take_input() {
    return input_.empty() ? std::nullopt : std::optional(Frame{.body = std::exchange(input_, {})});
  }

  /// The missing part of an incomplete body, into which the caller may read directly. It then calls
  /// commit_body_bytes, and feeds whatever followed.
  std::span<uint8_t> get_missing_body();
  void commit_body_bytes(size_t size) { body_filled_size_ += size; }
  /// The memory that an incomplete body occupies.
  size_t get_incomplete_size() const { return body_.size(); }

 private:
  bool read_header(size_t max_body_size);
  size_t copy_input(std::span<uint8_t> destination);

  Bytes input_;
  std::array<uint8_t, frame_header_size> header_bytes_{};
  size_t header_filled_size_ = 0;
  FrameHeader header_;
  Bytes body_;
  size_t body_filled_size_ = 0;
};

}  // namespace tracksplit
