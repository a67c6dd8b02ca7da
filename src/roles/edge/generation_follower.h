#pragma once

#include "roles/edge/viewer_position.h"

namespace tracksplit {

// Steps of a pass over a viewer's feed, which must have a cache. They take it across lossy takeovers.

/// Moves the viewer from a replaced feed to the live one, and from the end of its generation to the feed's.
std::optional<ReadResult> follow_generation(ViewerPosition& position);

/// For a viewer that is not streaming: advances over the bundles whose units it has already. Returns nothing
/// if it may be accepted at its position.
std::optional<ReadResult> skip_repeated_bundles(ViewerPosition& position);

}  // namespace tracksplit
