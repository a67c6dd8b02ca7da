#pragma once

#include <deque>

#include "media/recording/recording_index.h"

namespace tracksplit {

/// After a takeover, a viewer gets the new log's frames since its keyframe again, as references. MP4
/// fragments cannot hide frames, so this holds the bundles since the last keyframe, and replaces their frames
/// instead.
class ReferenceMerger {
 public:
  /// Returns the bundles that it no longer holds.
  std::vector<PositionedBundle> add_bundle(PositionedBundle next);
  std::vector<PositionedBundle> take_bundles() { return take_first_bundles(held_.size()); }

 private:
  /// Moves the references of `video` into the held bundles, if those have exactly their timestamps.
  void merge_references(BundleVideo& video);
  std::vector<PositionedBundle> take_first_bundles(size_t count);

  std::deque<PositionedBundle> held_;
};

}  // namespace tracksplit
