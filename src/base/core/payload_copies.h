#pragma once

#include "base/core/output_delay.h"

namespace tracksplit {

/// Returns the number of mergers that store the channel's entries. A delayed unit outlives the rings from
/// which a takeover replays, so the loss of two mergers must leave a copy of it.
inline size_t count_payload_copies(const ChannelConfig& config) {
  return compute_max_viewer_delay(config) > 0us ? max_payload_copy_count : config.payload_copy_count;
}

}  // namespace tracksplit
