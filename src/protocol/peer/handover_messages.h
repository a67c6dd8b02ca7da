#pragma once

// What an ingest tells mergers when a log has lost its quorum.

#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// To a successor's leader: the session was publishing when its ingest lost the majority of `predecessor`.
struct InterruptedSession {
  static constexpr MessageType type = 361;
  static constexpr uint16_t min_protocol_version = 4;
  StreamKey stream;
  ChannelId predecessor = ChannelId::none;
  uint64_t session_id = 0;
  /// Of its last acknowledged unit, with the session's offset.
  SourceTime last_timestamp;
};

}  // namespace tracksplit
