#pragma once

#include "core/pipeline_selector.h"
#include "media_ingest/media_frame.h"

namespace tracksplit {

/// Returns the size in the sequence parameter set that starts `keyframe`, a payload from AccessUnitBuilder,
/// or nothing if that is malformed.
std::optional<PictureSize> parse_picture_size(ByteSpan keyframe);

}  // namespace tracksplit
