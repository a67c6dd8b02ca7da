#pragma once

#include <utility>

#include "base/core/cue.h"

namespace tracksplit {

/// Chooses the VideoPart::timeline of one subscription. The subscriber derives the others from the cues.
class TimelineAnnouncer {
 public:
  /// Call it for each bundle, in order.
  std::optional<TimelineState> take_update(const TimelineState& timeline) {
    const bool is_first = !std::exchange(has_started_, true);
    const bool has_changed = std::exchange(unix_offset_, timeline.unix_offset) != timeline.unix_offset;
    return is_first || has_changed ? std::optional(timeline) : std::nullopt;
  }

 private:
  std::optional<Duration> unix_offset_;
  bool has_started_ = false;
};

}  // namespace tracksplit
