#pragma once

// Timed metadata in the client protocol.

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// The cues of the next bundle, and of any that the edge has skipped before it.
struct BundleCues {
  static constexpr MessageType type = 45;
  std::vector<Cue> cues;
};

/// The state before the next bundle's cues. It precedes a stream's first bundle unless it is empty, and any
/// bundle at which `unix_offset` changes.
struct TimelineUpdate {
  static constexpr MessageType type = 46;
  TimelineState timeline;
};

/// A publisher's own cue, on the timeline of its session. Answered by PublishCueOutcome.
struct PublishCue {
  static constexpr MessageType type = 47;
  Cue cue;
};

/// With PublishRequest::keeps_cues, it also reports the cues of the admin API.
struct PublishCueOutcome {
  static constexpr MessageType type = 48;
  /// On the channel's timeline.
  Cue cue;
  /// Empty if the cue is synced on two nodes.
  std::string refusal;
};

/// Returns the cue of a PublishCueOutcome: at once, and again after each later PublishRequest.
struct PublishKeptCue {
  static constexpr MessageType type = 49;
  Cue cue;
};

}  // namespace tracksplit
