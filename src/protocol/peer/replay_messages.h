#pragma once

// How a leader gets back the settled units that a takeover has cut from its log. The serial of each `stream`
// is that of the following OpenInput, or zero if the ingest has no connection of the session any more.

#include "protocol/client/replay_messages.h"
#include "protocol/peer/stream_messages.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// From an ingest to each new leader, for each session that some leader has accepted. The leader ignores it
/// if its log lacks nothing.
struct ReplayOffer {
  static constexpr MessageType type = 380;
  StreamKey stream;
  uint64_t session_id = 0;
  PerSource<uint64_t> first_sequence;
  SettledInput settled;
  /// Of the last acknowledged units, with the session's offset.
  PerSource<std::optional<SourceTime>> last_timestamps;
  /// As the latest InputProgress with these fields has reported them.
  std::vector<uint64_t> replaced_session_ids;
  std::optional<SourceTime> released_time;
  bool is_ended = false;
  /// The ingest can pass a request on to the publisher.
  bool has_publisher_ring = false;
  /// Set if the publisher has resumed without SettledInput, so that only its next unit of a source reveals a
  /// cut. See PublishRequest::acknowledged_timestamps.
  std::optional<PerSource<std::optional<SourceTime>>> reported_timestamps;
};

/// Answered by ReplayUnits and one ReplayEnd.
struct ReplayRequest {
  static constexpr MessageType type = 381;
  StreamKey stream;
  uint64_t session_id = 0;
  PublishReplayRequest range;
  /// Otherwise the ingest answers from its own ring.
  bool is_for_publisher = false;
  /// Lets the ingest defer the payloads of the frames before a keyframe, which is not after `end_timestamp`.
  std::optional<PayloadDeferralRecord> deferral;
};

struct ReplayUnit {
  static constexpr MessageType type = 382;
  StreamKey stream;
  uint64_t session_id = 0;
  /// Without the session's offset.
  StampedUnit stamped;
  /// Set if the payload is deferred: the keyframe's timestamp, with the session's offset.
  std::optional<SourceTime> deferral_end;
};

struct ReplayEnd {
  static constexpr MessageType type = 383;
  StreamKey stream;
  uint64_t session_id = 0;
  PublishReplayEnd summary;
};

/// Asks for the next payloads that were deferred in `term`. An ingest that lacks them does not answer.
struct PayloadRequest {
  static constexpr MessageType type = 387;
  StreamKey stream;
  uint64_t session_id = 0;
  Term term{};
  SourceTime first_timestamp;
};

struct PayloadReply {
  static constexpr MessageType type = 388;
  StreamKey stream;
  /// That of the request.
  SourceTime first_timestamp;
  std::vector<FramePayload> frames;
  bool is_last = false;
};

/// The leader has ignored the stream and its units during a replay. The ingest opens it again at once.
struct ReplayFinished {
  static constexpr MessageType type = 384;
  StreamKey stream;
};

/// Answers an offer of units that the log lacks although no takeover has cut them. The leader ignores the
/// stream. See RequestTakeover::is_log_behind.
struct LogBehind {
  static constexpr MessageType type = 385;
  StreamKey stream;
};

}  // namespace tracksplit
