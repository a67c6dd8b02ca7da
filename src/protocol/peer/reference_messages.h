#pragma once

#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// Precedes the first part of a subscription with Subscribe::starts_at_join_point if the log retains no join
/// point before it: the output's earlier frames that a decoder needs, from a keyframe on and all decode-only.
struct VideoReferences {
  static constexpr MessageType type = 386;
  StreamKey stream;
  BundleVideo video;
};

}  // namespace tracksplit
