#pragma once

#include "base/core/cue.h"

namespace tracksplit {

/// The confirmed cues that a log could still need if it lost its last entries: the scheduled ones, those that
/// a delayed output may not have released, and the current one of each kind. It performs no I/O.
class CueRing {
 public:
  /// `input_time` is the timestamp of the last acknowledged unit. Returns false for a cue that it has.
  bool add_cue(const Cue& cue, std::optional<SourceTime> input_time);
  const Cue* find_cue(uint64_t id) const;
  /// Ordered by timestamp.
  const std::vector<Cue>& get_cues() const { return cues_; }

 private:
  std::vector<Cue> cues_;
};

}  // namespace tracksplit
