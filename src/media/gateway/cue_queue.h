#pragma once

#include "client/publisher.h"
#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Takes an encoder's cues to its publisher. A cue rides on the next frame while the timestamps are
/// repaired, so it keeps its distance from that frame.
class CueQueue {
 public:
  void add_cue(EncoderCue cue);
  /// Moves the waiting cues into `frame`.
  void attach_cues(MediaFrame& frame);
  /// Takes the cues of a frame with its final time.
  void detach_cues(MediaFrame& frame);
  void publish_cues(Publisher& publisher);
  /// Drops the cues of the frames that a backup has discarded.
  void discard_cues() { output_.clear(); }

  void record_loss() { has_lost_cue_ = true; }
  /// Returns whether a cue was dropped or refused since the previous call.
  bool take_loss() { return std::exchange(has_lost_cue_, false); }

 private:
  std::vector<EncoderCue> input_;
  std::vector<Cue> output_;
  bool has_lost_cue_ = false;
};

}  // namespace tracksplit
