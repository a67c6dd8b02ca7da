#include "roles/edge/bundle_metadata.h"

#include "protocol/client/cue_messages.h"

namespace tracksplit {

void BundleMetadata::append_messages(SharedFrames& frames, ViewerProtocol protocol,
                                     size_t removed_cue_count) const {
  if (has_new_date) frames.append(encode_for_viewer(protocol, TimelineUpdate{*timeline}));
  if (removed_cue_count == cues.size()) return;
  frames.append(encode_for_viewer(
      protocol, BundleCues{{cues.begin() + static_cast<ptrdiff_t>(removed_cue_count), cues.end()}}));
}

BundleMetadata TimelineFollower::add_part(const EncodedVideoPart& part) {
  BundleMetadata metadata{.cues = part.cues};
  if (part.timeline || timeline_ == nullptr) {
    auto timeline = std::make_shared<const TimelineState>(part.timeline.value_or(TimelineState{}));
    metadata.has_new_date = timeline_ != nullptr && timeline_->unix_offset != timeline->unix_offset;
    timeline_ = std::move(timeline);
  }
  metadata.timeline = timeline_;
  if (part.cues.empty()) return metadata;
  auto next = std::make_shared<TimelineState>(*timeline_);
  for (const Cue& cue : part.cues) next->add_cue(cue);
  timeline_ = std::move(next);
  return metadata;
}

}  // namespace tracksplit
