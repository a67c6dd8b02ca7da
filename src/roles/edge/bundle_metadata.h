#pragma once

#include <memory>

#include "base/net/shared_frames.h"
#include "protocol/peer/stream_messages.h"
#include "roles/edge/viewer_protocol.h"

namespace tracksplit {

/// The timed metadata of a cached bundle.
struct BundleMetadata {
  std::vector<Cue> cues;
  /// Before `cues`. Bundles share it until it changes.
  std::shared_ptr<const TimelineState> timeline;
  /// The previous bundle has another `unix_offset`.
  bool has_new_date = false;

  /// Appends the messages that precede the bundle, without the first `removed_cue_count` cues.
  void append_messages(SharedFrames& frames, ViewerProtocol protocol, size_t removed_cue_count) const;
};

/// Follows the timeline along the consecutive video parts of a cache.
class TimelineFollower {
 public:
  BundleMetadata add_part(const EncodedVideoPart& part);

 private:
  /// After the last part; null before the first.
  std::shared_ptr<const TimelineState> timeline_;
};

}  // namespace tracksplit
