#include "app/admin/channel_creation.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace tracksplit {
namespace {

using nlohmann::json;

/// The coordinator applies the real limits; this one only keeps the conversions defined.
double get_number(const json& value) {
  constexpr double max_value = 1e9;
  const auto number = value.get<double>();
  if (std::isnan(number) || number < 0 || number > max_value)
    throw std::invalid_argument("expected a number from 0 to 1e9");
  return number;
}

Duration get_milliseconds(const json& value) { return Duration(std::llround(get_number(value) * 1e3)); }

void read_key(const std::string& key, const json& value, ChannelRequest& request) {
  if (key == "name") {
    request.name = value.get<std::string>();
  } else if (key == "pipeline") {
    request.pipeline = value.get<std::string>();
  } else if (key == "languages") {
    request.languages = value.get<std::vector<std::string>>();
  } else if (key == "format") {
    if (value != "synthetic" && value != "h264_aac")
      throw std::invalid_argument("expected synthetic or h264_aac");
    request.format = value == "synthetic" ? MediaFormat::synthetic : MediaFormat::h264_aac;
  } else if (key == "frame_rate") {
    const double rate = get_number(value);
    request.rates.video.unit_interval =
        rate == 0 ? 0us : Duration(std::llround(std::clamp(1e6 / rate, 1.0, 1e15)));
  } else if (key == "video_kbps") {
    request.rates.video.kbps = static_cast<uint32_t>(get_number(value));
  } else if (key == "audio_packet_ms") {
    request.rates.audio.unit_interval = get_milliseconds(value);
  } else if (key == "audio_kbps") {
    request.rates.audio.kbps = static_cast<uint32_t>(get_number(value));
  } else if (key == "playout_delay_ms") {
    request.playout_delay = get_milliseconds(value);
  } else {
    throw std::invalid_argument("unknown key");
  }
}

}  // namespace

AdminRequest parse_channel_creation(const json& body) {
  if (!body.is_object()) throw std::invalid_argument("the body is not a JSON object");
  ChannelRequest request{.rates = {.video = {33'333us, 2500}, .audio = {20ms, 64}}};
  for (const auto& [key, value] : body.items()) {
    try {
      read_key(key, value, request);
    } catch (const std::exception& error) {
      throw std::invalid_argument(fmt::format("{:?}: {}", key, error.what()));
    }
  }
  return {.action = AdminAction::create_channel,
          .name = request.name,
          .channel = request,
          .max_kbps = {.video = body.contains("video_kbps") ? request.rates.video.kbps : 0,
                       .audio = body.contains("audio_kbps") ? request.rates.audio.kbps : 0},
          .is_format_omitted = !body.contains("format")};
}

}  // namespace tracksplit
