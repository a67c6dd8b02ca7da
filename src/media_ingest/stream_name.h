#pragma once

#include "client/publisher.h"

namespace tracksplit {

/// Parses an RTMP stream key or an SRT stream id: "CHANNEL" or "live/CHANNEL", optionally followed by
/// "?key=value&...", or either as the resource of "#!::r=...,m=publish". Returns options without addresses
/// and without a video frame interval. Throws MediaError, whose text never contains the token.
PublisherOptions parse_stream_name(std::string_view text);

}  // namespace tracksplit
