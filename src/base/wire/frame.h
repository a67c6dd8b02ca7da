#pragma once

#include "base/wire/codec.h"
#include "base/wire/frame_versions.h"

namespace tracksplit {

/// Each message struct has a unique `static constexpr MessageType type`. Ranges: 1-99 client_messages.h,
/// 100-199 link_messages.h, 200-299 control_messages.h, 300-399 stream_messages.h,
/// 400-499 lease_messages.h, 500-599 replication_messages.h.
using MessageType = uint16_t;

constexpr bool is_peer_message(MessageType type) { return type >= 100; }

struct FrameHeader {
  uint32_t body_size = 0;
  uint16_t version = client_protocol_version;
  MessageType type = 0;
};
inline constexpr size_t frame_header_size = 8;

/// Fits a bundle that starts a fallback span with the largest group of pictures.
inline constexpr size_t max_frame_body_size = 64 * 1024 * 1024;

struct Frame {
  MessageType type = 0;
  Bytes body;
};

template <class Message>
void write_frame(ByteQueue& output, const Message& message) {
  encode(output, FrameHeader{.body_size = static_cast<uint32_t>(get_encoded_size(message)),
                             .version = is_peer_message(Message::type) ? peer_protocol_version
                                                                       : client_protocol_version,
                             .type = Message::type});
  encode(output, message);
}

/// Decodes `frame` as the one of `Messages` that has its type and passes it to `handler` as an rvalue.
/// Returns false if none has that type.
template <class... Messages, class Handler>
bool dispatch_frame(const Frame& frame, Handler&& handler) {
  return ((frame.type == Messages::type && (handler(decode<Messages>(frame.body)), true)) || ...);
}

}  // namespace tracksplit
