#include "roles/coordinator/metadata/missing_configs.h"

#include "adapters/directory/config_copies.h"

namespace tracksplit {
namespace {

bool is_holder(const ChannelEntry* channel, NodeId merger) {
  return channel != nullptr && (channel->is_expired || contains_node(channel->replicas, merger) ||
                                contains_node(channel->retiring, merger));
}

}  // namespace

MissingConfigs::MissingConfigs(const ClusterState& state) {
  for (const auto& [id, channel] : state.get_view().get_channels()) {
    // A start without a configuration is withdrawn.
    if (!channel.config && channel.state != ChannelState::starting) channels_.insert(id);
  }
}

bool MissingConfigs::awaits_merger(const ClusterState& state, NodeId merger) const {
  return !answered_mergers_.contains(merger) && std::ranges::any_of(channels_, [&](ChannelId id) {
    return is_holder(state.get_view().find_channel(id), merger);
  });
}

void MissingConfigs::add_copy(ClusterState& state, NodeId merger, ChannelConfigNotice notice) const {
  const ChannelEntry* entry = state.get_view().find_channel(notice.channel);
  if (!channels_.contains(notice.channel) || !is_holder(entry, merger)) return;
  ConfigCopies copies;
  copies.add_copy(notice.channel, std::move(notice.config));
  ChannelEntry channel = *entry;
  copies.update_entry(channel);
  if (channel != *entry) state.put_channel(std::move(channel));
}

}  // namespace tracksplit
