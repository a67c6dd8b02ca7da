#pragma once

#include "media/recording/recording_index.h"

namespace tracksplit {

inline constexpr Duration min_clip_duration = 100ms;
inline constexpr Duration max_clip_duration = 600s;
inline constexpr size_t max_clip_size = size_t{256} << 20;

struct ClipRequest {
  /// From the start of the recording.
  Duration start{};
  Duration end{};
  /// Empty selects the first output.
  std::string language;
};

/// Returns an MP4 file with the best video, without encoding it again. Throws std::invalid_argument for a
/// request that the recording cannot satisfy, and std::runtime_error if the store fails.
std::string make_clip(const RecordingDirectory& directory, const ClipRequest& request);

}  // namespace tracksplit
