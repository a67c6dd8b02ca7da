#pragma once

#include <string>

#include "media/stages/ffmpeg.h"

namespace tracksplit {

/// Decodes a PNG or JPEG image. `source` is a path, or a data URL in Base64. Throws std::invalid_argument.
FfmpegPointer<AVFrame> load_overlay_image(const std::string& source);

}  // namespace tracksplit
