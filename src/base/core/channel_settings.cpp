#include "base/core/channel_settings.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

/// Conflicts are logged, and after a typing error in a stream name a value can hold the token.
std::string format_names(std::string_view key, std::vector<std::string> names) {
  for (std::string& name : names) {
    const bool is_valid =
        name.size() <= max_identifier_size && std::ranges::all_of(name, [](unsigned char character) {
          return std::isalnum(character) != 0 || character == '-' || character == '_';
        });
    if (!is_valid) name = "(invalid)";
  }
  const std::string value = fmt::to_string(fmt::join(names, ","));
  return fmt::format("{}={}", key, value.empty() ? "(default)" : value);
}

}  // namespace

ChannelSettings get_requested_settings(const ChannelRequest& request) {
  return {request.pipeline, request.languages, request.playout_delay};
}

void set_requested_settings(ChannelRequest& request, const ChannelSettings& settings) {
  request.pipeline = settings.pipeline;
  request.languages = settings.languages;
  request.playout_delay = settings.playout_delay;
}

ChannelSettings apply_defaults(ChannelSettings settings, const ChannelSettings& defaults) {
  if (settings.pipeline.empty()) settings.pipeline = defaults.pipeline;
  // Each pipeline has its own default languages.
  if (settings.languages.empty() && settings.pipeline == defaults.pipeline)
    settings.languages = defaults.languages;
  if (settings.playout_delay == 0us) settings.playout_delay = defaults.playout_delay;
  return settings;
}

ChannelSettings apply_operator_settings(const ChannelSettings& settings, ChannelSettings operator_settings) {
  if (operator_settings.pipeline.empty()) operator_settings.pipeline = settings.pipeline;
  return apply_defaults(settings, operator_settings);
}

ChannelSettings get_effective_settings(const ChannelConfig& config) {
  return apply_defaults(get_requested_settings(config.request), config.defaults);
}

std::optional<SettingsConflict> find_conflict(const ChannelSettings& requested,
                                              const ChannelSettings& actual) {
  if (requested.pipeline != actual.pipeline)
    return {{format_names("pipeline", {requested.pipeline}), format_names("pipeline", {actual.pipeline})}};
  if (!std::ranges::is_permutation(requested.languages, actual.languages))
    return {{format_names("languages", requested.languages), format_names("languages", actual.languages)}};
  if (requested.playout_delay != actual.playout_delay) {
    return {{fmt::format("playout_delay_ms={}", requested.playout_delay / 1ms),
             fmt::format("playout_delay_ms={}", actual.playout_delay / 1ms)}};
  }
  return std::nullopt;
}

std::optional<std::string> describe_conflict(const ChannelRequest& request, const ChannelConfig& config) {
  const auto conflict = find_conflict(apply_defaults(get_requested_settings(request), config.defaults),
                                      get_effective_settings(config));
  if (!conflict) return std::nullopt;
  return fmt::format("{} cannot be applied to the live channel, which has {}; end its stream first",
                     conflict->requested, conflict->actual);
}

}  // namespace tracksplit
