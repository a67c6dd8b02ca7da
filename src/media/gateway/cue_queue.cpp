#include "media/gateway/cue_queue.h"

namespace tracksplit {
namespace {

constexpr size_t max_queued_cue_count = 32;

}  // namespace

void CueQueue::add_cue(EncoderCue cue) {
  if (cue.data.size() > max_cue_size || input_.size() == max_queued_cue_count) return record_loss();
  input_.push_back(std::move(cue));
}

void CueQueue::attach_cues(MediaFrame& frame) {
  for (EncoderCue& cue : input_) {
    // A time far from the media's belongs to another clock.
    const bool has_time = cue.time && std::chrono::abs(*cue.time - frame.decode_time) <= max_cue_lead;
    cue.time = has_time ? *cue.time - frame.decode_time : frame.composition_offset;
  }
  frame.cues = std::exchange(input_, {});
}

void CueQueue::detach_cues(MediaFrame& frame) {
  for (EncoderCue& cue : std::exchange(frame.cues, {})) {
    if (output_.size() == max_queued_cue_count) return record_loss();
    output_.push_back({0, SourceTime(frame.decode_time + *cue.time), cue.kind, std::move(cue.data)});
  }
}

void CueQueue::publish_cues(Publisher& publisher) {
  for (Cue& cue : std::exchange(output_, {})) {
    if (!publisher.publish_cue(std::move(cue))) record_loss();
  }
}

}  // namespace tracksplit
