#pragma once

#include <cstdint>

namespace tracksplit {

/// One encoding of a channel's video. Zero is the best, and each later one has a lower bitrate.
using RenditionIndex = uint8_t;

inline constexpr RenditionIndex best_rendition = 0;
inline constexpr RenditionIndex max_rendition_count = 3;
/// Audio and captions without video.
inline constexpr RenditionIndex audio_only_rendition = 255;

}  // namespace tracksplit
