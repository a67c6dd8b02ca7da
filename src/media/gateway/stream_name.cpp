#include "media/gateway/stream_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "media/gateway/media_frame.h"

namespace tracksplit {
namespace {

constexpr size_t max_stream_name_size = 4096;
constexpr size_t max_channel_name_size = 128;
constexpr size_t max_identifier_size = 32;
/// Declared whether audio has arrived or not, because it may start at any time.
constexpr SourceRate audio_rate{.unit_interval = 21333us, .kbps = 160};
constexpr std::string_view access_control_prefix = "#!::";

using TextPair = std::pair<std::string, std::string>;

TextPair split_once(std::string_view text, const char* separators) {
  return absl::StrSplit(absl::StripAsciiWhitespace({text.data(), text.size()}),
                        absl::MaxSplits(absl::ByAnyChar(separators), 1));
}

std::vector<std::string> split_text(const std::string& text, const char* separators) {
  return absl::StrSplit(text, absl::ByAnyChar(separators), absl::SkipEmpty());
}

/// No valid name or value has a percent sign, so the separators may be encoded too.
std::string decode_percent_escapes(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_escape = text[index] == '%' && index + 2 < text.size() &&
                           absl::ascii_isxdigit(text[index + 1]) && absl::ascii_isxdigit(text[index + 2]);
    result += is_escape ? absl::HexStringToBytes({&text[index + 1], 2})[0] : text[index];
    if (is_escape) index += 2;
  }
  return result;
}

[[noreturn]] void refuse_playback() {
  throw MediaError("this port accepts only publishers; viewers use HLS on an edge");
}

/// Rewrites the fields of an id in SRT's access control syntax as "PATH?PARAMETERS".
std::string convert_access_control_id(const std::string& text) {
  std::map<std::string, std::string> fields;
  std::string key;
  for (const std::string& field : split_text(text, ",")) {
    // The syntax has no escape for the commas of a list of languages.
    if (field.find('=') >= field.find('&')) {
      fields[key] += ',' + field;
    } else {
      key = split_once(field, "=").first;
      fields[key] = split_once(field, "=").second;
    }
  }
  if (fields.contains("m") && fields["m"] != "publish") refuse_playback();
  // Encoders put their stream key into the resource, the user name or the host name.
  std::string result = fields[fields.contains("r") ? "r" : fields.contains("u") ? "u" : "h"];
  if (fields.contains("s") && result.find("token=") == std::string::npos) result += "?token=" + fields["s"];
  for (const char* name : {"token", "pipeline", "languages", "video_kbps", "playout_delay_ms"}) {
    if (fields.contains(name)) result += fmt::format("?{}={}", name, fields[name]);
  }
  return result;
}

std::string check_name(const char* field, std::string name, size_t max_size) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  };
  if (name.size() > max_size || !std::ranges::all_of(name, is_allowed)) {
    throw MediaError(fmt::format("the {} in the stream name is not up to {} letters, digits, '-', '_' or '.'",
                                 field, max_size));
  }
  return name;
}

uint32_t parse_number(const std::string& key, const std::string& value) {
  uint32_t number = 0;
  if (absl::SimpleAtoi(value, &number)) return number;
  throw MediaError(fmt::format("stream parameter {} is not a non-negative integer", key));
}

void apply_parameter(PublisherOptions& options, const std::string& key, const std::string& value) {
  ChannelRequest& channel = options.channel;
  if (key == "token") {
    options.token = value;
  } else if (key == "pipeline") {
    std::string pipeline(value);
    // The gateway reads the picture size from the video itself.
    take_picture_size_suffix(pipeline);
    channel.pipeline = check_name("pipeline", pipeline, max_identifier_size);
  } else if (key == "languages") {
    channel.languages = split_text(value, ",");
    for (const std::string& language : channel.languages)
      check_name("language", language, max_identifier_size);
  } else if (key == "video_kbps") {
    channel.rates.video.kbps = parse_number(key, value);
  } else if (key == "playout_delay_ms") {
    channel.playout_delay = std::chrono::milliseconds(parse_number(key, value));
  } else if (key != "backup" && key != "vhost") {
    throw MediaError(
        "unknown stream parameter: expected token, pipeline, languages, video_kbps or playout_delay_ms");
  }
}

void apply_path(PublisherOptions& options, std::string path) {
  if (path.starts_with("read:") || path.starts_with("play/")) refuse_playback();
  // "publish:PATH" or "publish:PATH:USER:PASSWORD".
  if (path.starts_with("publish:")) {
    const std::vector<std::string> fields = absl::StrSplit(path, ':');
    if (fields.size() > 2) options.token = fields.back();
    path = fields[1];
  }
  const std::vector<std::string> segments = split_text(path, "/");
  if (segments.empty() || (segments.back() == "live" && path.ends_with('/')))
    throw MediaError("the stream name has no channel");
  // Flash Media Server's convention, which ffmpeg applies by itself to a key that ends in ".mp4".
  const auto [prefix, name] = split_once(segments.back(), ":");
  const bool has_container_prefix = !name.empty() && (prefix == "mp4" || prefix == "flv");
  options.channel.name =
      check_name("channel", has_container_prefix ? name : segments.back(), max_channel_name_size);
}

}  // namespace

PublisherOptions parse_stream_name(std::string_view text) {
  if (text.size() > max_stream_name_size) {
    throw MediaError(fmt::format("stream name of {} bytes exceeds {}", text.size(), max_stream_name_size));
  }
  std::string name = decode_percent_escapes(text);
  if (name.starts_with(access_control_prefix))
    name = convert_access_control_id(name.substr(access_control_prefix.size()));
  PublisherOptions options{
      .channel = {.format = MediaFormat::h264_aac,
                  .rates = {.video = {.kbps = default_video_kbps}, .audio = audio_rate}}};
  const auto [path, query] = split_once(name, "?&");
  apply_path(options, path);
  for (const std::string& parameter : split_text(query, "?&")) {
    const auto [key, value] = split_once(parameter, "=");
    apply_parameter(options, key, value);
  }
  return options;
}

std::string join_rtmp_name(std::string_view application, std::string_view stream_key) {
  const auto [application_path, application_query] = split_once(application, "?");
  const auto [key_path, key_query] = split_once(stream_key, "?");
  return fmt::format("{}/{}?{}&{}", application_path, key_path, application_query, key_query);
}

}  // namespace tracksplit
