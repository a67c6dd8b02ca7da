#pragma once

// What an ingest tells mergers when a log has lost its quorum.

#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// To a successor's leader: the session was publishing when its ingest lost the majority of `predecessor`.
struct InterruptedSession {
  static constexpr MessageType type = 361;
  StreamKey stream;
  ChannelId predecessor = ChannelId::none;
  uint64_t session_id = 0;
  /// Of its last acknowledged unit, with the session's offset.
  SourceTime last_timestamp;
};

/// To an ingest, before the first InputProgress of a session that has replaced another: how the log continues
/// from that one.
struct SessionChange {
  static constexpr MessageType type = 369;
  StreamKey stream;
  uint64_t previous_session_id = 0;
  /// The log has or rejects exactly the units of that session before these sequence numbers.
  PerSource<uint64_t> previous_end;
  /// The latest ones of that session.
  std::vector<RejectedRange> previous_rejected;
  PerSource<uint64_t> first_sequence;
};

/// To each replica: the units of one connection of a publisher that it may lack, for its live salvage. It
/// replaces the previous message with the same `session_id` and `attempt`.
struct CarriedUnits {
  static constexpr MessageType type = 362;
  static constexpr size_t max_connection_count = 8;
  static constexpr size_t max_rejected_range_count = 64;
  ChannelId channel = ChannelId::none;
  uint64_t session_id = 0;
  /// In log order, without the session's offset.
  std::vector<Unit> units;
  /// The sequence numbers that the leader has rejected.
  std::vector<RejectedRange> rejected;
  uint32_t attempt = 0;
  /// `units` continue a log that has the units before these sequence numbers.
  PerSource<uint64_t> first_sequence;
  /// The units from here on count only if another connection's message shows that the leader has logged them.
  PerSource<uint64_t> end_sequence;
  /// The session's offset, once a unit is acknowledged.
  std::optional<Duration> timestamp_offset;
  std::optional<SessionChange> session_change;
  /// The leader has committed the end of the stream at `end_sequence`.
  bool is_ended = false;
  /// Of `units`, by index.
  std::vector<ArrivalStamp> arrivals;
};

/// From a leader whose log lacks acknowledged units, to the other replicas. They answer with the CarriedUnits
/// that they hold.
struct FetchCarriedUnits {
  static constexpr MessageType type = 367;
  ChannelId channel = ChannelId::none;
};

}  // namespace tracksplit
