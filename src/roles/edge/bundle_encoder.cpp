#include "roles/edge/bundle_encoder.h"

namespace tracksplit {

SharedFramesPointer BundleEncoder::encode_bundle(Feed& feed, size_t output_index, BundleIndex index,
                                                 RenditionIndex rendition, bool starts_rendition) {
  BundleEdit edit;
  if (splice_ != nullptr) {
    edit = splice_->add_bundle(*feed.get_cache(), output_index, index);
    if (splice_->is_finished()) splice_ = nullptr;
  }
  if (edit == BundleEdit{}) {
    return starts_rendition
               ? feed.collect_first_frames(protocol_, output_index, index, announced_format_, rendition)
               : feed.collect_frames(protocol_, output_index, {index, index + 1}, announced_format_,
                                     rendition);
  }
  if (starts_rendition && edit.video == BundleEdit::Video::unchanged)
    edit.video = BundleEdit::Video::with_references;
  announced_format_.reset();
  return feed.collect_edited_frames(protocol_, output_index, index, rendition, edit);
}

}  // namespace tracksplit
