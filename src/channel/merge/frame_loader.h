#pragma once

#include <map>

#include "channel/merge/track_buffers.h"

namespace tracksplit {

/// Collects the video frames and their decisions from entries in which a RetainedFrameRecord may follow the
/// records of later frames.
class FrameLoader {
 public:
  /// Returns false if `record` is not about a video frame.
  bool add_record(const ChannelConfig& config, LogIndex index, const Record& record);

  /// Adds everything to `buffers`, which must have no frame yet.
  void fill_buffers(TrackBuffers& buffers) const;

 private:
  std::map<Position, LoggedUnit> frames_;
  /// In the order in which the tracks depend on each other: the lanes, and then the renderer.
  std::map<std::tuple<bool, TrackIndex, Position>, DecisionRecord> decisions_;
};

}  // namespace tracksplit
