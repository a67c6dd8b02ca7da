#include "media/hls/stream_request.h"

#include <absl/strings/numbers.h>

namespace tracksplit {

std::optional<WatchRequest> parse_stream_request(const HttpRequest& request) {
  const auto get_parameter = [&](const std::string& name, std::string_view default_value = "") {
    const auto found = request.query.find(name);
    return found == request.query.end() ? std::string(default_value) : found->second;
  };
  const std::optional<uint64_t> redirect_count = parse_number(get_parameter("redirect_count", "0"));
  if (!redirect_count || *redirect_count > UINT8_MAX) return std::nullopt;
  WatchRequest result{.channel = request.path[1],
                      .language = get_parameter("language"),
                      .token = get_parameter("token"),
                      .redirect_count = static_cast<uint8_t>(*redirect_count)};
  if (const std::string_view token = request.get_bearer_token(); !token.empty()) result.token = token;
  if (request.query.contains("rendition")) {
    const std::optional<uint64_t> rendition = parse_number(get_parameter("rendition"));
    if (!rendition || *rendition > UINT8_MAX) return std::nullopt;
    result.rendition = *rendition;
  }
  if (!request.query.contains("incarnation") && !request.query.contains("next_bundle")) return result;
  const std::optional<uint64_t> incarnation = parse_number(get_parameter("incarnation"));
  const std::optional<uint64_t> next_bundle = parse_number(get_parameter("next_bundle"));
  if (!incarnation || !next_bundle) return std::nullopt;
  result.cursor = Cursor{ChannelId{*incarnation}, *next_bundle};
  const auto parse_timestamp = [&](const std::string& name, std::optional<SourceTime>& timestamp) {
    if (!request.query.contains(name)) return true;
    int64_t microseconds = 0;
    if (!absl::SimpleAtoi(get_parameter(name), &microseconds)) return false;
    timestamp = SourceTime(Duration(microseconds));
    return true;
  };
  auto& [frame, packet, caption] = result.last_timestamps;
  if (!parse_timestamp("last_frame_us", frame) || !parse_timestamp("last_packet_us", packet) ||
      !parse_timestamp("last_caption_us", caption))
    return std::nullopt;
  return result;
}

}  // namespace tracksplit
