#include "channel/merge/frame_loader.h"

namespace tracksplit {

bool FrameLoader::add_record(const ChannelConfig& config, LogIndex index, const Record& record) {
  const auto add_decision = [this](const DecisionRecord& decision) {
    decisions_[{decision.track == video_track, decision.track, decision.position}] = decision;
  };
  const auto* decision = std::get_if<DecisionRecord>(&record);
  if (decision != nullptr && config.tracks[decision->track].source == Source::video) {
    add_decision(*decision);
    return true;
  }
  const auto* frame = std::get_if<UnitRecord>(&record);
  if (const auto* retained = std::get_if<RetainedFrameRecord>(&record)) {
    std::ranges::for_each(retained->decisions, add_decision);
    frame = &retained->frame;
  }
  if (frame == nullptr || frame->unit.source != Source::video) return false;
  frames_[frame->position] = {frame->unit, index, frame->arrival};
  return true;
}

void FrameLoader::fill_buffers(TrackBuffers& buffers) const {
  for (const auto& [position, frame] : frames_)
    buffers.add_unit(frame.index, {position, frame.unit, frame.arrival});
  for (const auto& [key, decision] : decisions_) buffers.add_decision(decision);
}

}  // namespace tracksplit
