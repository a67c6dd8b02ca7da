#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace tracksplit {

/// The longest that a thumbnail's shorter side is.
inline constexpr int thumbnail_short_side = 360;

class JpegRenderer {
 public:
  virtual ~JpegRenderer() = default;
  /// Decodes H.264 access units in Annex B, which start with a keyframe, and returns the last picture as a
  /// JPEG file. Throws std::runtime_error.
  virtual std::string render_last_picture(std::span<const std::span<const uint8_t>> frames) const = 0;
};

/// Throws std::runtime_error.
const JpegRenderer& load_jpeg_renderer();

}  // namespace tracksplit

/// The module's entry point.
extern "C" const tracksplit::JpegRenderer* tracksplit_get_jpeg_renderer();
