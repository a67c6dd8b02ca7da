#pragma once

#include "channel/merge/merge_state.h"

namespace tracksplit {

/// Decides when a leader repeats the frames since the last keyframe. A replay starts at that keyframe, so a
/// slide show would otherwise keep minutes of audio and its results in the log and in memory.
class FrameRetention {
 public:
  /// Returns the records to append now, which is usually none.
  std::vector<RetainedFrameRecord> take_due_records(const MergeState& state);

 private:
  /// The output's time when the frames were last repeated, and when that was last considered.
  SourceTime repeat_time_ = SourceTime::min();
  SourceTime check_time_ = SourceTime::min();
};

}  // namespace tracksplit
