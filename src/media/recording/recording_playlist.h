#pragma once

#include "media/recording/recording_index.h"

namespace tracksplit {

/// Returns nothing if `index` has no such track. Without `window`, the playlist lists every segment. It ends
/// if the recording has.
std::optional<std::string> write_recorded_playlist(const RecordingIndex& index, const std::string& track_name,
                                                   std::optional<Duration> window = std::nullopt);

}  // namespace tracksplit
