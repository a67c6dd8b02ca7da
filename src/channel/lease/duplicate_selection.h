#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tracksplit {

/// A duplicate halves the gap of a video failover, and doubles the track's work and processor traffic. See
/// journal/video-failover.md.
struct DuplicateOptions {
  /// Per merger; zero leaves every failover to a cold replay.
  uint32_t max_count = 32;
  /// A channel gets a duplicate only if it has at least min_viewer_count viewers, and min_viewers_per_core
  /// for each core that its video track reserves.
  uint32_t min_viewer_count = 5;
  uint32_t min_viewers_per_core = 100;
};

struct ChannelAudience {
  uint32_t viewer_count = 0;
  uint64_t cost_microcores = 0;
  bool has_duplicate = false;
};

/// Returns for each channel that a merger leads whether it should duplicate its video. Duplicates use idle
/// time only, so a merger whose `loop_utilization` is high starts no more, and then gives them up.
std::vector<bool> select_duplicates(std::span<const ChannelAudience> channels,
                                    const DuplicateOptions& options, float loop_utilization);

}  // namespace tracksplit
