#pragma once

#include "roles/edge/feed.h"

namespace tracksplit {

/// Chooses the messages that carry each bundle to one viewer, from those that a feed shares among viewers.
class BundleEncoder {
 public:
  explicit BundleEncoder(ViewerProtocol protocol) : protocol_(protocol) {}

  /// Call it once for each bundle. With `starts_rendition`, the viewer lacks the rendition's earlier frames.
  SharedFramesPointer encode_bundle(Feed& feed, size_t output_index, BundleIndex index,
                                    RenditionIndex rendition, bool starts_rendition = false);
  /// It applies to the following bundles until it is finished.
  void start_splice(const Splice& splice) { splice_ = std::make_unique<Splice>(splice); }
  /// Null unless a splice is unfinished.
  Splice* get_splice() const { return splice_.get(); }
  /// A browser gets the audio header again.
  void reset_audio_format() { announced_format_.reset(); }

 private:
  std::unique_ptr<Splice> splice_;
  AnnouncedFormat announced_format_;
  const ViewerProtocol protocol_;
};

}  // namespace tracksplit
