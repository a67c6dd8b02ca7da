#pragma once

#include "base/core/output_delay.h"

namespace tracksplit {

/// Returns the number of mergers that store the channel's entries. A unit that waits for its delay or its
/// recorder outlives the rings from which a takeover replays, so the loss of two mergers must leave a copy.
inline size_t count_payload_copies(const ChannelConfig& config) {
  if (config.payload_copy_count >= max_payload_copy_count) return max_payload_copy_count;
  const bool outlives_rings = compute_max_viewer_delay(config) > 0us || !config.recording_store.empty();
  return outlives_rings ? max_payload_copy_count : config.payload_copy_count;
}

}  // namespace tracksplit
