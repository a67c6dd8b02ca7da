#pragma once

// Part of the client protocol (docs/integrating/protocol.md). It is defined below protocol/ because a
// connection sends it by itself when a frame is invalid.

#include "base/wire/frame.h"

namespace tracksplit {

enum class ErrorCode : uint16_t {
  malformed_message = 1,
  unsupported_version = 2,
  message_too_large = 3,
  bad_checksum = 4,
  timestamp_regression = 5,
  sequence_gap = 6,
  invalid_request = 7,
  unauthorized = 8,
  /// Admission refused the channel or the viewer; the message names the exhausted resource.
  capacity_exhausted = 9,
  /// This node cannot serve now. The client continues at `redirect` or another address.
  unavailable = 10,
  unknown_channel = 11,
  unknown_language = 12,
  /// A newer publisher took the channel over.
  replaced = 13,
  /// The incarnation has ended and accepts no more units.
  channel_ended = 14,
  /// The incarnation has had no quorum for too long; the publisher continues on a new one.
  incarnation_lost = 15,
  cursor_expired = 16,
  too_slow = 17,
};

/// The last message before a server closes a connection.
struct Error {
  static constexpr MessageType type = 1;
  ErrorCode code = ErrorCode::malformed_message;
  std::string message;
  Duration retry_after{};
  /// "host:port", or empty.
  std::string redirect;
};

}  // namespace tracksplit
