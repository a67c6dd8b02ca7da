#include "adapters/directory/operator_settings.h"

#include "base/wire/codec.h"

namespace tracksplit {
namespace {

struct StoredSettings {
  static constexpr size_t base_field_count = 2;
  OperatorSettings settings;
  /// Of the pipeline.
  MediaFormat format = MediaFormat::synthetic;
};

}  // namespace

OperatorSettings get_operator_settings(const ChannelConfig& config) {
  return {config.is_created_by_operator ? config.defaults : config.operator_settings, config.operator_kbps,
          config.operator_max_kbps};
}

OperatorSettings get_lasting_settings(const ChannelEntry& channel) {
  if (!channel.config || channel.is_stopped || channel.is_ended_by_operator) return {};
  const ChannelConfig& config = *channel.config;
  OperatorSettings result = get_operator_settings(config);
  // Entries of earlier formats have no operator_settings, and no mark of `channel end`, so only their delay
  // stays.
  result.settings =
      apply_defaults(config.operator_settings, {.playout_delay = result.settings.playout_delay});
  // Video without a private stage is an exemption for one broadcast, which a publisher must not prolong.
  const auto is_private_video = [](const TrackConfig& track) {
    return track.source == Source::video && track.stage.privacy;
  };
  if (channel.is_privacy_exemption || (config.request.format == MediaFormat::h264_aac &&
                                       std::ranges::none_of(config.tracks, is_private_video)))
    result.settings.pipeline.clear();
  return result;
}

AccessBlock make_settings_block(const ChannelEntry& channel) {
  const StoredSettings stored{get_lasting_settings(channel), channel.config->request.format};
  return {BlockKind::settings, channel.name, std::string(encode_to_bytes(stored).as_text())};
}

OperatorSettings read_settings_block(const AccessBlock& block, MediaFormat format) {
  auto stored = decode<StoredSettings>(Bytes::copy_from(block.value));
  if (stored.format != format) stored.settings.settings.pipeline.clear();
  return std::move(stored.settings);
}

OperatorSettings get_operator_settings(const std::set<AccessBlock>& blocks, const std::string& name,
                                       const ChannelEntry* latest, MediaFormat format) {
  const bool has_config = latest != nullptr && latest->config;
  if (has_config && latest->is_broadcast_running()) return get_operator_settings(*latest->config);
  if (const auto block = blocks.find({BlockKind::settings, name}); block != blocks.end())
    return read_settings_block(*block, format);
  if (!has_config) return {};
  // Settings that restrict no publisher have no block, and last only as long as the entry.
  const OperatorSettings lasting = get_lasting_settings(*latest);
  return {{.pipeline = format == latest->config->request.format ? lasting.settings.pipeline : ""},
          lasting.reserved_kbps};
}

}  // namespace tracksplit
