#pragma once

// While the video pauses and the audio continues, the last picture leaves the retained output. The merge
// therefore repeats it now and then in a bundle without video, so that an HLS packager can start at any time.
// Only relays and packagers receive it as such; see PauseFiller for browsers.

#include "base/core/bundle.h"

namespace tracksplit {

/// Of source time.
inline constexpr Duration held_picture_interval = 6s;

/// A held picture is the output's frames since its last keyframe, all of them decode-only.
inline bool is_held_picture(const BundleVideo& video) {
  return !video.frames.empty() && video.frames.back().unit.has_flag(unit_flags::decode_only);
}

}  // namespace tracksplit
