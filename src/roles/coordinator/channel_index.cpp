#include "roles/coordinator/channel_index.h"

namespace tracksplit {

void ChannelIndex::add_channel(const ChannelEntry& channel) {
  ids_by_state_.at(to_integer(channel.state)).insert(channel.id);
  if (channel.replicas.size() < replication_factor || !channel.retiring.empty() ||
      (channel.config && channel.config->parameter_change.is_pending()))
    changing_ids_.insert(channel.id);
  for (const std::vector<NodeId>* mergers : {&channel.replicas, &channel.retiring}) {
    for (const NodeId merger : *mergers) ids_by_merger_[merger].insert(channel.id);
  }
}

void ChannelIndex::remove_channel(const ChannelEntry& channel) {
  ids_by_state_.at(to_integer(channel.state)).erase(channel.id);
  changing_ids_.erase(channel.id);
  for (const std::vector<NodeId>* mergers : {&channel.replicas, &channel.retiring}) {
    for (const NodeId merger : *mergers) {
      std::set<ChannelId>& ids = ids_by_merger_[merger];
      ids.erase(channel.id);
      if (ids.empty()) ids_by_merger_.erase(merger);
    }
  }
}

ChannelList ChannelIndex::list_by_merger(const std::function<bool(NodeId)>& is_selected,
                                         std::vector<ChannelId> further_ids) const {
  std::vector<ChannelId> ids = std::move(further_ids);
  for (const auto& [merger, merger_ids] : ids_by_merger_) {
    if (is_selected(merger)) ids.insert(ids.end(), merger_ids.begin(), merger_ids.end());
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  ChannelList channels;
  channels.reserve(ids.size());
  for (const ChannelId id : ids) channels.emplace_back(*view_.find_channel(id));
  return channels;
}

std::vector<ChannelId> ChannelRotation::take_ids(const DirectoryView& view, size_t max_count) {
  const std::map<ChannelId, ChannelEntry>& entries = view.get_channels();
  std::vector<ChannelId> ids;
  auto item = entries.lower_bound(next_id_);
  while (ids.size() < std::min(max_count, entries.size())) {
    if (item == entries.end()) item = entries.begin();
    ids.push_back((item++)->first);
  }
  next_id_ = item == entries.end() ? ChannelId::none : item->first;
  return ids;
}

}  // namespace tracksplit
