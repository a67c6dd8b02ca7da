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

/// To each replica: the units at the end of the log that it may lack, for its live salvage. It replaces the
/// previous message.
struct CarriedUnits {
  static constexpr MessageType type = 362;
  static constexpr uint16_t min_protocol_version = 4;
  ChannelId channel = ChannelId::none;
  uint64_t session_id = 0;
  /// In log order, without the session's offset. The last ones may be unacknowledged.
  std::vector<Unit> units;
  /// The sequence numbers that `units` skip because the leader has rejected them.
  std::vector<RejectedRange> rejected;
};

}  // namespace tracksplit
