#pragma once

#include <algorithm>

#include "base/core/channel_config.h"

namespace tracksplit {

/// Long enough for the slowest start of a stage program.
inline constexpr Duration parameter_change_timeout = 70s;

/// How a ParameterChange has ended at the channel's leader.
struct ParameterResult {
  uint32_t version = 0;
  std::optional<std::string> error;

  bool operator==(const ParameterResult&) const = default;
};

/// Increases when a change starts, and again when it is confirmed or withdrawn.
inline uint64_t get_parameters_revision(const ChannelConfig& config) {
  return uint64_t{2} * config.parameter_change.version + (config.parameter_change.is_pending() ? 0 : 1);
}

/// Copies the changed parameters and the pending change of `other`, unless `other` is an older copy.
/// References into `config` stay valid.
inline void adopt_parameters(ChannelConfig& config, const ChannelConfig& other) {
  if (get_parameters_revision(other) < get_parameters_revision(config)) return;
  config.parameter_change = other.parameter_change;
  for (const TrackConfig& changed : other.tracks) {
    if (changed.stage.parameters_version == 0) continue;
    const auto track = std::ranges::find(config.tracks, changed.name, &TrackConfig::name);
    if (track == config.tracks.end() || track->stage.kind != changed.stage.kind) continue;
    track->stage.parameters = changed.stage.parameters;
    track->stage.parameters_version = changed.stage.parameters_version;
  }
}

}  // namespace tracksplit
