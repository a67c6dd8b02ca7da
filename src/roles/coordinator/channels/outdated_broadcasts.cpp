#include "roles/coordinator/channels/outdated_broadcasts.h"

#include "adapters/directory/operator_settings.h"
#include "roles/coordinator/metadata/block_records.h"
#include "roles/coordinator/pipelines/pipeline_catalog.h"
#include "roles/coordinator/shows/show.h"

namespace tracksplit {
namespace {

bool lacks_settings(const ChannelConfig& config, const ChannelSettings& expected) {
  const ChannelSettings actual = get_effective_settings(config);
  return actual.playout_delay < expected.playout_delay ||
         (!expected.pipeline.empty() && actual.pipeline != expected.pipeline) ||
         (!expected.languages.empty() && actual.languages != expected.languages);
}

}  // namespace

bool governs_broadcasts(const IntentRecord& record) {
  const std::optional<AccessBlock> block = parse_block(record);
  return block ? block->kind != BlockKind::lost_merger
               : record.key.starts_with(show_key_prefix) || record.key.starts_with(pipeline_key_prefix);
}

std::vector<ChannelId> list_outdated_broadcasts(const ClusterState& state, const IntentRecord& record) {
  std::vector<ChannelId> ids;
  if (!record.value) return ids;
  const DirectoryView& view = state.get_view();
  const auto check_channel = [&](const ChannelEntry& channel, const auto& is_outdated) {
    // An id is at least the Unix time of the election of the coordinator that has issued it.
    if (channel.is_broadcast_running() && channel.config && to_integer(channel.id) > record.timestamp &&
        is_outdated(*channel.config))
      ids.push_back(channel.id);
  };
  const auto check_name = [&](const std::string& name, const auto& is_outdated) {
    for (const ChannelId id : view.list_incarnations(name))
      check_channel(*view.find_channel(id), is_outdated);
  };
  if (record.key.starts_with(show_key_prefix)) {
    check_name(record.key.substr(show_key_prefix.size()), [&](const ChannelConfig& config) {
      return lacks_settings(config, decode_show(record).settings);
    });
  } else if (record.key.starts_with(pipeline_key_prefix)) {
    for (const auto& [id, channel] : view.get_channels()) {
      check_channel(channel, [&](const ChannelConfig& config) {
        return get_effective_settings(config).pipeline == record.key.substr(pipeline_key_prefix.size());
      });
    }
  } else if (const auto block = parse_block(record); block && block->kind == BlockKind::settings) {
    check_name(block->name, [&](const ChannelConfig& config) {
      const OperatorSettings expected = read_settings_block(*block, config.request.format);
      return lacks_settings(config, expected.settings) || expected.max_kbps != config.operator_max_kbps;
    });
  }
  return ids;
}

}  // namespace tracksplit
