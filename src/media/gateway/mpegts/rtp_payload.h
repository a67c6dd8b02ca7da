#pragma once

#include <string>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Returns the transport stream packets in consecutive RTP packets (RFC 2250), as a relay of an RTP feed
/// sends them over SRT. RTCP packets are skipped. Returns nothing if `input` holds anything else.
std::optional<std::string> extract_rtp_payloads(ByteSpan input);

}  // namespace tracksplit
