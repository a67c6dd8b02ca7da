#pragma once

// A video stage returns all renditions of a frame in one payload, so that they are fenced, logged and merged
// as one unit. The best rendition's access unit is followed by the NAL units of the lower ones, each inside a
// NAL unit of a type that decoders ignore. docs/integrating/custom-stages.md specifies the format.

#include <boost/container/static_vector.hpp>

#include "base/core/bundle.h"
#include "base/core/rendition_index.h"

namespace tracksplit::h264 {

/// Appends `access_unit` to `payload`. `index` is from 1 to max_rendition_count - 1.
void append_rendition(std::string& payload, RenditionIndex index, std::span<const uint8_t> access_unit);

/// Returns the frames of each rendition, best first, or nothing if the last frame has no lower rendition.
boost::container::static_vector<BundleVideo, max_rendition_count> split_renditions(const BundleVideo& video);

}  // namespace tracksplit::h264
