#pragma once

#include <deque>
#include <utility>

#include "protocol/client/cue_messages.h"

namespace tracksplit {

/// Moves the messages that precede a bundle into that bundle.
class CueReceiver {
 public:
  void handle_message(const BundleCues& message) {
    cues_.insert(cues_.end(), message.cues.begin(), message.cues.end());
  }
  void handle_message(const TimelineUpdate& message) { timeline_ = message.timeline; }

  /// Call it for each bundle. A cue that a hedge or a takeover has repeated is dropped.
  void complete_bundle(Bundle& bundle) {
    bundle.timeline = std::exchange(timeline_, std::nullopt);
    for (Cue& cue : cues_) {
      if (std::ranges::count(recent_ids_, cue.id) != 0) continue;
      if (recent_ids_.size() == max_recent_cue_count) recent_ids_.pop_front();
      recent_ids_.push_back(cue.id);
      bundle.cues.push_back(std::move(cue));
    }
    cues_.clear();
  }
  /// The connections of a hedge have both delivered the bundle.
  void skip_bundle() { timeline_.reset(); }

 private:
  std::vector<Cue> cues_;
  std::optional<TimelineState> timeline_;
  std::deque<uint64_t> recent_ids_;
};

}  // namespace tracksplit
