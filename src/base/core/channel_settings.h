#pragma once

#include "base/core/channel_config.h"

namespace tracksplit {

/// Empty fields ask for the defaults.
ChannelSettings get_requested_settings(const ChannelRequest& request);
void set_requested_settings(ChannelRequest& request, const ChannelSettings& settings);
/// Replaces the empty fields of `settings`.
ChannelSettings apply_defaults(ChannelSettings settings, const ChannelSettings& defaults);
/// Like apply_defaults, but `operator_settings` may have languages without a pipeline, which suit any.
ChannelSettings apply_operator_settings(const ChannelSettings& settings, ChannelSettings operator_settings);
/// Returns the settings with which the broadcast of `config` started.
ChannelSettings get_effective_settings(const ChannelConfig& config);

/// The first field that differs, as "key=value".
struct SettingsConflict {
  std::string requested;
  std::string actual;
};

std::optional<SettingsConflict> find_conflict(const ChannelSettings& requested,
                                              const ChannelSettings& actual);
/// Returns why a channel with `config` cannot serve `request`, or nothing if it has the requested settings.
std::optional<std::string> describe_conflict(const ChannelRequest& request, const ChannelConfig& config);

}  // namespace tracksplit
