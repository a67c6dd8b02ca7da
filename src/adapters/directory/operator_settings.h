#pragma once

// What `channel create` has set for a name. It holds until an operator ends or stops the channel.

#include "base/core/channel_settings.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Empty fields are not set.
struct OperatorSettings {
  ChannelSettings settings;
  /// See ChannelConfig::operator_kbps and operator_max_kbps.
  PerSource<uint32_t> reserved_kbps;
  PerSource<uint32_t> max_kbps;

  bool operator==(const OperatorSettings&) const = default;
};

/// Returns the settings for the publishers of the broadcast of `config`.
inline OperatorSettings get_operator_settings(const ChannelConfig& config) {
  return {config.is_created_by_operator ? config.defaults : config.operator_settings, config.operator_kbps,
          config.operator_max_kbps};
}

/// Returns the settings for the next publisher of a name, whose `latest` incarnation may be null.
inline OperatorSettings get_operator_settings(const ChannelEntry* latest, MediaFormat format) {
  if (latest == nullptr || !latest->config || latest->is_stopped || latest->is_ended_by_operator) return {};
  const ChannelConfig& config = *latest->config;
  OperatorSettings result = get_operator_settings(config);
  if (latest->is_broadcast_running()) return result;
  // Entries of earlier formats have no operator_settings, and no mark of `channel end`, so only their delay
  // stays.
  result.settings =
      apply_defaults(config.operator_settings, {.playout_delay = result.settings.playout_delay});
  // Video without a private stage is an exemption for one broadcast, which a publisher must not prolong.
  const bool is_exemption =
      latest->is_privacy_exemption ||
      (format == MediaFormat::h264_aac && std::ranges::none_of(config.tracks, [](const TrackConfig& track) {
         return track.source == Source::video && track.stage.privacy;
       }));
  if (is_exemption || format != config.request.format) result.settings.pipeline.clear();
  return result;
}

}  // namespace tracksplit
