#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Media time is source time plus a margin, because MP4 and WebVTT have no negative times.
inline Duration to_media_time(SourceTime time) { return time.time_since_epoch() + 10s; }

struct MediaSpan {
  Duration start{};
  Duration end{};
};

/// The span of the bundle's frame, or else of its audio; empty if it has only captions.
std::optional<MediaSpan> get_media_span(const Bundle& bundle);
/// A player can start at this bundle, whatever came before.
bool is_random_access_point(const Bundle& bundle);

}  // namespace tracksplit
