#pragma once

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Returns the argument of an RTMP data message that calls onCuePoint, as a JSON object. Returns nothing for
/// any other message. Throws MediaError for a malformed argument.
std::optional<std::string> parse_cue_point(ByteSpan body);

}  // namespace tracksplit
