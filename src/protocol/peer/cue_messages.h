#pragma once

// The way of a cue from the admin API through the publisher's ingest into the channel's log.

#include "protocol/peer/control_messages.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// To the ingest that AdminAction::locate_publisher names. The message of its AdminReply is the cue's
/// timestamp in microseconds.
struct SubmitCue {
  static constexpr MessageType type = 390;
  std::string channel;
  /// A repeated id gets the first cue's timestamp.
  uint64_t id = 0;
  std::string data;
  /// Without it, the cue belongs to the first frame that arrives after `delay`.
  std::optional<SourceTime> timestamp;
  Duration delay{};
};

/// Repeated on each new stream until its InputCueOutcome.
struct InputCue {
  static constexpr MessageType type = 391;
  StreamKey stream;
  Cue cue;
  /// If the log has passed the cue's timestamp, the leader refuses the cue instead of moving it.
  bool is_exact = false;
};

/// Follows the commit, and precedes the acknowledgement of the cue's frame.
struct InputCueOutcome {
  static constexpr MessageType type = 392;
  StreamKey stream;
  uint64_t id = 0;
  SourceTime timestamp;
  AdminOutcome outcome = AdminOutcome::ok;
  std::string refusal;
};

/// Confirmed cues, for a log that has lost them in a takeover. It precedes each ReplayOffer.
struct ReplayCues {
  static constexpr MessageType type = 393;
  StreamKey stream;
  std::vector<Cue> cues;
};

}  // namespace tracksplit
