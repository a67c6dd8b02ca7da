#pragma once

#include <string>
#include <vector>

#include "base/core/unit.h"

namespace tracksplit {

struct ReferenceFrame {
  std::string payload;
  /// In ticks of 90 kHz. A decode time that libavformat does not know is negative.
  int64_t decode_ticks = 0;
  int64_t presentation_ticks = 0;
};

using ReferenceFrames = PerSource<std::vector<ReferenceFrame>>;

/// The PIDs of ffmpeg's multiplexer.
inline constexpr PerSource<int> reference_pids{0x100, 0x101};

/// Returns the frames that libavformat finds in the streams with `reference_pids`.
ReferenceFrames demultiplex_with_libavformat(std::string_view stream);

}  // namespace tracksplit
