#include "roles/coordinator/metadata/view_merge.h"

#include "adapters/directory/config_copies.h"
#include "adapters/directory/operator_settings.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/metadata/unverified_edits.h"

namespace tracksplit {
namespace {

/// Also adds the missing entries of the channel's mergers from `nodes`.
void add_channel_entry(ClusterState& state, ChannelEntry channel, const std::vector<NodeEntry>& nodes) {
  for (NodeEntry node : nodes) {
    if (state.get_view().find_node(node.id) != nullptr ||
        !(contains_node(channel.replicas, node.id) || contains_node(channel.retiring, node.id)))
      continue;
    if (state.get_view().get_blocks().contains(make_lost_merger_block(node.id))) node.state = NodeState::lost;
    state.put_node(node);
  }
  state.put_channel(std::move(channel));
}

bool has_later_placement(const ChannelEntry& channel, const ChannelEntry& known) {
  return channel.name == known.name &&
         std::pair(channel.get_generation_term(), channel.placement_version) >
             std::pair(known.get_generation_term(), known.placement_version) &&
         !known.is_expired && !known.is_ended_by_operator;
}

/// A name's latest incarnation supplies the operator's settings, such as a pipeline that blurs faces.
bool may_hide_settings(const ChannelEntry& channel, const ChannelEntry* latest) {
  if (latest == nullptr) return false;
  if (!latest->config || !channel.config) return true;
  const OperatorSettings settings = get_operator_settings(latest, channel.config->request.format);
  return settings != OperatorSettings{} && settings != get_operator_settings(*channel.config);
}

}  // namespace

bool has_reused_id(const DirectoryView& view, const DirectoryUpdate& snapshot) {
  return std::ranges::any_of(snapshot.channels, [&](const ChannelEntry& channel) {
    const ChannelEntry* known = view.find_channel(channel.id);
    return known != nullptr && known->name != channel.name && !channel.is_expired;
  });
}

void merge_diverged_view(ClusterState& state, const ViewHistory& history, const DirectoryUpdate& snapshot) {
  const std::set<AccessBlock> edits =
      list_missing_edits(state.get_view().get_blocks(), {snapshot.blocks.begin(), snapshot.blocks.end()});
  for (const AccessBlock& block : snapshot.blocks) {
    if (block.kind <= BlockKind::credential && !edits.contains(block) && !state.is_block_edited(block))
      state.set_blocked(block, true);
  }
  const ChannelId first_unknown_id = history.get_first_unknown_id(ViewHistory(snapshot));
  for (ChannelEntry channel : snapshot.channels) {
    const ChannelEntry* known = state.get_view().find_channel(channel.id);
    if (channel.replicas.empty() ||
        (known == nullptr ? channel.id < first_unknown_id : !has_later_placement(channel, *known)))
      continue;
    if (known != nullptr && known->config) {
      ConfigCopies configs;
      configs.add_copy(known->id, *known->config);
      configs.update_entry(channel);
    }
    add_channel_entry(state, std::move(channel), snapshot.nodes);
  }
  if (snapshot.next_channel_id != ChannelId::none)
    state.reserve_channel_id(ChannelId{to_integer(snapshot.next_channel_id) - 1});
}

void keep_unknown_channels(ClusterState& state, const ViewHistory& history, const DirectoryUpdate& previous,
                           const ViewHistory& previous_history) {
  const ChannelId first_unknown_id = history.get_first_unknown_id(previous_history);
  for (const ChannelEntry& channel : previous.channels) {
    if (channel.id < first_unknown_id || state.get_view().find_channel(channel.id) != nullptr) continue;
    if (!may_hide_settings(channel, state.get_view().find_channel_by_name(channel.name)))
      add_channel_entry(state, channel, previous.nodes);
  }
}

}  // namespace tracksplit
