#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Collects the frames of a recent picture from an output's consecutive bundles. It takes only what a stage
/// has encoded, so no thumbnail has an unprocessed picture, and an edge never decodes a publisher's
/// bitstream.
class PictureCollector {
 public:
  /// `live_index` is the output's latest bundle. Returns true once get_frames() shows a recent picture.
  bool add_bundle(const Bundle& bundle, BundleIndex live_index);
  /// Access units of the rendition nearest to a thumbnail's size, from a keyframe on.
  const std::vector<Bytes>& get_frames() const { return frames_; }

 private:
  std::vector<Bytes> frames_;
  /// Chosen at the keyframe.
  size_t rendition_index_ = 0;
};

}  // namespace tracksplit
