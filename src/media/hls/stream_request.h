#pragma once

#include "base/http/http_message.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// `request` is for /live/CHANNEL/stream. Returns nothing if a parameter is malformed.
std::optional<WatchRequest> parse_stream_request(const HttpRequest& request);

}  // namespace tracksplit
