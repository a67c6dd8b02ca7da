#pragma once

#include "client/publisher.h"

namespace tracksplit {

inline constexpr uint32_t default_video_kbps = 4500;

/// Parses an SRT stream id, or the result of join_rtmp_name, in any spelling that
/// docs/integrating/encoders.md lists. Returns options without addresses and without a video frame interval.
/// Throws MediaError, whose text quotes nothing of `text`: after a typing error, any part of it may hold the
/// token.
PublisherOptions parse_stream_name(std::string_view text);

/// Returns "APPLICATION/KEY?PARAMETERS". Encoders split their URL into these two in different places.
std::string join_rtmp_name(std::string_view application, std::string_view stream_key);

}  // namespace tracksplit
