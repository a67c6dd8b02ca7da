#pragma once

// A video stage returns all renditions of a frame in one payload, so that they are fenced, logged and merged
// as one unit. The layout of that payload depends on the media format.

#include <boost/container/static_vector.hpp>

#include "base/core/bundle.h"
#include "base/core/rendition_index.h"

namespace tracksplit {

/// Best first.
using FrameRenditions = boost::container::static_vector<Unit, max_rendition_count>;
using VideoRenditions = boost::container::static_vector<BundleVideo, max_rendition_count>;

/// Sets each rendition's payload and keyframe flag. Returns only `frame` if that has no lower rendition.
using SplitFrame = FrameRenditions (*)(const Unit& frame);

/// Returns the frames of each rendition, or nothing if the last frame has no lower rendition.
VideoRenditions split_renditions(const BundleVideo& video, SplitFrame split_frame);

}  // namespace tracksplit
