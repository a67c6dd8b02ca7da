#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Returns the timestamp up to which a viewer has all that it gets from `source`. Captions lag their audio.
inline std::optional<SourceTime> find_complete_time(const TrackTimestamps& last_timestamps, Source source) {
  const auto& [frame, packet, caption] = last_timestamps;
  if (source == Source::video) return frame;
  return caption ? std::min(packet, caption) : packet;
}

}  // namespace tracksplit
