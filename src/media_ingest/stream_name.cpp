#include "media_ingest/stream_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "media_ingest/media_frame.h"

namespace tracksplit {
namespace {

constexpr size_t max_stream_name_size = 2048;
constexpr uint32_t default_video_kbps = 4500;
/// Declared whether audio has arrived or not, because it may start at any time.
constexpr SourceRate audio_rate{.unit_interval = 21333us, .kbps = 160};

using KeyValue = std::pair<std::string, std::string>;

KeyValue split_once(absl::string_view text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

/// Returns the resource of an id in SRT's access control syntax.
std::string extract_resource(absl::string_view fields) {
  std::string resource;
  for (const absl::string_view field : absl::StrSplit(fields, ',', absl::SkipEmpty())) {
    // The syntax has no escape, so a comma would silently cut the resource's parameters.
    if (field.find('=') > field.find('&') || field.find('=') == absl::string_view::npos) {
      throw MediaError("a #!:: stream id cannot have a comma in a value: use CHANNEL?key=value instead");
    }
    const auto [key, value] = split_once(field, '=');
    if (key == "r") resource = value;
    if (key == "m" && value != "publish") {
      throw MediaError(fmt::format("stream id has m={:?}: this port accepts only m=publish", value));
    }
  }
  return resource;
}

uint32_t parse_number(const std::string& key, const std::string& value) {
  uint32_t number = 0;
  if (!absl::SimpleAtoi(value, &number)) {
    throw MediaError(fmt::format("stream parameter {}={:?} is not a non-negative integer", key, value));
  }
  return number;
}

void apply_parameter(PublisherOptions& options, const std::string& key, const std::string& value) {
  ChannelRequest& channel = options.channel;
  if (key == "token") {
    options.token = value;
  } else if (key == "pipeline") {
    channel.pipeline = value;
  } else if (key == "languages") {
    channel.languages = absl::StrSplit(value, ',');
  } else if (key == "video_kbps") {
    channel.rates.video.kbps = parse_number(key, value);
  } else if (key == "playout_delay_ms") {
    channel.playout_delay = std::chrono::milliseconds(parse_number(key, value));
  } else {
    throw MediaError(fmt::format(
        "unknown stream parameter {:?}: expected token, pipeline, languages, video_kbps or playout_delay_ms",
        key.substr(0, 16)));
  }
}

}  // namespace

PublisherOptions parse_stream_name(std::string_view text) {
  if (text.size() > max_stream_name_size) {
    throw MediaError(fmt::format("stream name of {} bytes exceeds {}", text.size(), max_stream_name_size));
  }
  absl::string_view rest(text.data(), text.size());
  const auto [path, query] =
      split_once(absl::ConsumePrefix(&rest, "#!::") ? extract_resource(rest) : std::string(rest), '?');
  PublisherOptions options{
      .channel = {.name = std::string(absl::StripPrefix(absl::StripPrefix(path, "/"), "live/")),
                  .format = MediaFormat::h264_aac,
                  .rates = {.video = {.kbps = default_video_kbps}, .audio = audio_rate}}};
  if (options.channel.name.empty()) throw MediaError("the stream name has no channel");
  // The channel is logged, and after such a typing error it would hold the token.
  if (options.channel.name.find_first_of("&=") != std::string::npos)
    throw MediaError("the channel in the stream name has '&' or '=': expected CHANNEL?key=value&key=value");
  for (const absl::string_view parameter : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const auto [key, value] = split_once(parameter, '=');
    apply_parameter(options, key, value);
  }
  return options;
}

}  // namespace tracksplit
