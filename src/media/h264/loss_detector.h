#pragma once

#include "media/h264/sequence_parameters.h"

namespace tracksplit::h264 {

/// Detects missing reference frames by the gap that they leave in frame_num. FFmpeg's decoder conceals such
/// a gap, and reports no error for the damaged pictures that follow.
class LossDetector {
 public:
  /// `frame` is in Annex B, and has its parameter sets if it is a recovery point. Returns true if a reference
  /// frame is missing directly before it.
  bool add_frame(std::span<const uint8_t> frame, bool is_recovery_point);

 private:
  std::optional<SequenceParameters> parameters_;
  std::optional<int64_t> next_frame_number_;
  bool may_restart_numbers_ = false;
};

}  // namespace tracksplit::h264
