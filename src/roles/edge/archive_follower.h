#pragma once

#include "roles/edge/viewer_position.h"

namespace tracksplit {

// Steps of a pass over a viewer's feed. They take it through the archives of the units that it would lose.

/// For a viewer at the end of what the log shares with its generation: moves it to that generation's archive.
std::optional<ReadResult> enter_archive(ViewerPosition& position);
/// Moves the viewer to the next feed of its archive, or at its end to the next archive or the live feed.
std::optional<ReadResult> follow_archive(ViewerPosition& position);

}  // namespace tracksplit
