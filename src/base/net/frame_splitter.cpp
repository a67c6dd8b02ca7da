#include "base/net/frame_splitter.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/check.h"

namespace tracksplit {

static_assert(sizeof(FrameHeader) == frame_header_size, "the header is copied without decoding");

void FrameSplitter::add_input(Bytes input) {
  TRACKSPLIT_CHECK(input_.empty());
  input_ = std::move(input);
}

std::optional<Frame> FrameSplitter::take_frame(size_t max_body_size) {
  if (body_.empty()) {
    if (!read_header(max_body_size)) return std::nullopt;
    if (input_.size() >= header_.body_size) {
      Frame frame{header_.type, input_.slice(0, header_.body_size)};
      input_.remove_prefix(header_.body_size);
      return frame;
    }
    body_ = Bytes::allocate(header_.body_size);
    body_filled_size_ = 0;
  }
  body_filled_size_ += copy_input(get_missing_body());
  if (body_filled_size_ < body_.size()) return std::nullopt;
  return Frame{header_.type, std::exchange(body_, {})};
}

std::span<uint8_t> FrameSplitter::get_missing_body() {
  if (body_.empty()) return {};
  return {body_.get_writable_data() + body_filled_size_, body_.size() - body_filled_size_};
}

bool FrameSplitter::read_header(size_t max_body_size) {
  header_filled_size_ += copy_input(std::span(header_bytes_).subspan(header_filled_size_));
  if (header_filled_size_ < frame_header_size) return false;
  header_filled_size_ = 0;
  header_ = std::bit_cast<FrameHeader>(header_bytes_);
  // Hello settles a peer's version. A value above 255 is foreign data, such as an HTTP request.
  const uint16_t max_version = is_peer_message(header_.type) ? UINT8_MAX : client_protocol_version;
  if (header_.version == 0 || header_.version > max_version) {
    throw CodedProtocolError(ErrorCode::unsupported_version,
                             fmt::format("unsupported protocol version {}: this node supports version {}",
                                         header_.version, client_protocol_version));
  }
  if (header_.body_size > max_body_size) {
    throw CodedProtocolError(ErrorCode::message_too_large,
                             fmt::format("message too large: body_size={} exceeds the limit of {} bytes",
                                         header_.body_size, max_body_size));
  }
  return true;
}

size_t FrameSplitter::copy_input(std::span<uint8_t> destination) {
  const size_t size = std::min(destination.size(), input_.size());
  std::copy_n(input_.data(), size, destination.data());
  input_.remove_prefix(size);
  // An empty slice would keep its block alive.
  if (input_.empty()) input_ = {};
  return size;
}

}  // namespace tracksplit
