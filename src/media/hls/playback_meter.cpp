#include "media/hls/playback_meter.h"

#include <fmt/format.h>

#include "media/hls/hls_resource.h"
#include "protocol/peer/playback_activity.h"

namespace tracksplit {
namespace {

/// Players report every 30 s, and a hidden page's timers may run once a minute.
constexpr uint64_t max_report_duration_ms = 90'000;
constexpr uint64_t max_freeze_count = 360;
/// Of one report to the coordinator.
constexpr size_t max_channel_count = 4096;
constexpr size_t max_name_size = 128;

/// Throws std::invalid_argument.
PlaybackActivity parse_report(const std::string& channel,
                              const std::map<std::string, std::string>& parameters) {
  const auto read_number = [&](const std::string& name, uint64_t max) {
    const auto found = parameters.find(name);
    const std::optional<uint64_t> number = found == parameters.end() ? 0 : parse_number(found->second);
    if (!number || *number > max)
      throw std::invalid_argument(fmt::format("{} must be from 0 to {}", name, max));
    return static_cast<uint32_t>(*number);
  };
  const auto read_duration = [&](const std::string& name) -> Duration {
    return 1ms * read_number(name, max_report_duration_ms);
  };
  const bool is_hls = parameters.contains("transport") && parameters.at("transport") == "hls";
  return {.channel = channel,
          .watch_time = read_duration("watch_ms"),
          .hls_watch_time = is_hls ? read_duration("watch_ms") : 0us,
          .start_count = static_cast<uint32_t>(parameters.count("startup_ms")),
          .startup_time = read_duration("startup_ms"),
          .freeze_count = read_number("freeze_count", max_freeze_count),
          .freeze_time = read_duration("freeze_ms"),
          .delay_count = static_cast<uint32_t>(parameters.count("delay_ms")),
          .delay = read_duration("delay_ms")};
}

}  // namespace

void PlaybackMeter::add_served_video(const std::string& channel, Duration duration) {
  add_activity({.channel = channel, .hls_served_time = duration});
}

HttpResponse PlaybackMeter::add_report(const std::string& channel,
                                       const std::map<std::string, std::string>& parameters) {
  HttpResponse response = make_text_response(200, "counted");
  try {
    add_activity(parse_report(channel, parameters));
  } catch (const std::invalid_argument& error) {
    response = make_text_response(400, error.what());
  }
  // A viewer with a WebSocket would otherwise hold an idle connection from one report to the next.
  response.closes_connection = !parameters.contains("transport") || parameters.at("transport") != "hls";
  return response;
}

void PlaybackMeter::add_activity(const PlaybackActivity& activity) {
  const std::lock_guard lock(mutex_);
  if (const auto found = activities_.find(activity.channel); found != activities_.end()) {
    found->second += activity;
  } else if (activities_.size() < max_channel_count && activity.channel.size() <= max_name_size) {
    activities_.emplace(activity.channel, activity);
  }
}

std::vector<PlaybackActivity> PlaybackMeter::take_activities() {
  std::vector<PlaybackActivity> activities;
  const std::lock_guard lock(mutex_);
  activities.reserve(activities_.size());
  for (auto& [channel, activity] : std::exchange(activities_, {})) activities.push_back(std::move(activity));
  return activities;
}

}  // namespace tracksplit
