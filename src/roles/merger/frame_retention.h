#pragma once

#include "adapters/directory/directory.h"
#include "channel/merge/merge_state.h"

namespace tracksplit {

/// True if every merger applies the records that keep frames as references.
bool can_all_mergers_replay(const Directory& directory);

/// Decides when a leader repeats the frames since the last keyframe. A replay starts at that keyframe, so a
/// slide show would otherwise keep minutes of audio and its results in the log and in memory.
class FrameRetention {
 public:
  /// Returns the records to append now, which is usually none.
  std::vector<RetainedFrameRecord> take_due_records(const MergeState& state, const Directory& directory);

 private:
  /// The output's time when the frames were last repeated, and when that was last considered.
  SourceTime repeat_time_ = SourceTime::min();
  SourceTime check_time_ = SourceTime::min();
};

}  // namespace tracksplit
