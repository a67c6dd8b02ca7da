#pragma once

// The best rendition's access unit is followed by the NAL units of the lower ones, each inside a NAL unit of
// a type that decoders ignore. docs/integrating/custom-stages.md specifies the format.

#include "base/core/rendition_split.h"

namespace tracksplit::h264 {

/// Appends `access_unit` to `payload`. `index` is from 1 to max_rendition_count - 1.
void append_rendition(std::string& payload, RenditionIndex index, std::span<const uint8_t> access_unit);

/// A SplitFrame.
FrameRenditions split_frame(const Unit& frame);

}  // namespace tracksplit::h264
