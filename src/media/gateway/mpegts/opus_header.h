#pragma once

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Returns the identification header (RFC 7845, section 5.1) for the channel layout in the `descriptors` of
/// an Opus stream in MPEG-TS. Throws MediaError for an unknown layout, which would decode to noise.
Bytes build_opus_header(ByteSpan descriptors);

}  // namespace tracksplit
