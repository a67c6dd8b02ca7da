#include "adapters/directory/directory_view.h"

namespace tracksplit {
namespace {

/// Returns the keys of `current` that no element of `entries` has.
template <class Id, class Entry>
std::vector<Id> list_absent_ids(const std::map<Id, Entry>& current, const std::vector<Entry>& entries) {
  std::set<Id> present;
  for (const Entry& entry : entries) present.insert(entry.id);
  std::vector<Id> absent;
  for (const auto& [id, entry] : current) {
    if (!present.contains(id)) absent.push_back(id);
  }
  return absent;
}

}  // namespace

ViewChanges DirectoryView::apply_update(DirectoryUpdate update) {
  version_ = update.version;
  unknown_ids_ = std::move(update.unknown_ids);
  next_channel_id_ = update.next_channel_id;
  cluster_version_ = std::max(cluster_version_, update.cluster_version);
  if (update.is_snapshot) {
    update.removed_nodes = list_absent_ids(nodes_, update.nodes);
    blocks_.clear();
  }
  for (const AccessBlock& block : update.blocks) set_blocked(block, true);
  for (const AccessBlock& block : update.removed_blocks) blocks_.erase(block);
  ViewChanges changes;
  for (NodeEntry& node : update.nodes) {
    const NodeId id = node.id;
    if (put_node(std::move(node))) changes.nodes.push_back(id);
  }
  for (const NodeId id : update.removed_nodes) {
    if (erase_node(id)) changes.nodes.push_back(id);
  }
  for (ChannelEntry& channel : update.channels) {
    const ChannelId id = channel.id;
    if (put_channel(std::move(channel))) changes.channels.push_back(id);
  }
  for (const ChannelId id : update.removed_channels) {
    if (erase_channel(id)) changes.channels.push_back(id);
  }
  return changes;
}

DirectoryUpdate DirectoryView::make_empty_update() const {
  return {.version = version_,
          .next_channel_id = next_channel_id_,
          .cluster_version = cluster_version_,
          .unknown_ids = unknown_ids_};
}

DirectoryUpdate DirectoryView::make_snapshot() const {
  DirectoryUpdate snapshot = make_empty_update();
  snapshot.is_snapshot = true;
  for (const auto& [id, node] : nodes_) snapshot.nodes.push_back(node);
  snapshot.blocks.assign(blocks_.begin(), blocks_.end());
  return snapshot;
}

const NodeEntry* DirectoryView::find_node(NodeId id) const {
  const auto found = nodes_by_id_.find(id);
  return found == nodes_by_id_.end() ? nullptr : found->second;
}

const ChannelEntry* DirectoryView::find_channel(ChannelId id) const {
  const auto found = channels_by_id_.find(id);
  return found == channels_by_id_.end() ? nullptr : found->second;
}

bool DirectoryView::is_id_unknown(ChannelId id) const {
  return std::ranges::any_of(unknown_ids_, [id](const ChannelIdRange& range) { return range.contains(id); });
}

bool DirectoryView::is_channel_removed(ChannelId id) const {
  return id != ChannelId::none && id < next_channel_id_ && !channels_.contains(id) && !is_id_unknown(id);
}

const ChannelEntry* DirectoryView::find_channel_by_name(const std::string& name) const {
  const auto found = incarnations_.find(name);
  return found == incarnations_.end() ? nullptr : find_channel(*found->second.rbegin());
}

std::vector<EntryStamp> DirectoryView::list_stamps() const {
  std::vector<EntryStamp> stamps;
  stamps.reserve(channels_.size());
  for (const auto& [id, entry] : channels_) stamps.push_back({id, entry.revision, entry.config.has_value()});
  return stamps;
}

const std::set<ChannelId>& DirectoryView::list_incarnations(const std::string& name) const {
  static const std::set<ChannelId> no_ids;
  const auto found = incarnations_.find(name);
  return found == incarnations_.end() ? no_ids : found->second;
}

bool DirectoryView::put_node(NodeEntry node) {
  NodeEntry& stored = nodes_[node.id];
  nodes_by_id_[node.id] = &stored;
  if (stored == node) return false;
  stored = std::move(node);
  return true;
}

bool DirectoryView::put_channel(ChannelEntry channel) {
  // Coordinators whose disks were rolled back can have reused the id.
  if (const ChannelEntry* known = find_channel(channel.id); known != nullptr && known->name != channel.name)
    erase_channel(channel.id);
  const auto [position, is_new] = channels_.try_emplace(channel.id);
  ChannelEntry& stored = position->second;
  if (is_new) {
    incarnations_[channel.name].insert(channel.id);
    channels_by_id_[channel.id] = &stored;
  } else {
    // An update omits a configuration that is unchanged.
    if (!channel.config) channel.config = stored.config;
    if (stored == channel) return false;
  }
  stored = std::move(channel);
  return true;
}

void DirectoryView::set_blocked(const AccessBlock& block, bool is_blocked) {
  // The earlier one may have another value.
  blocks_.erase(block);
  if (is_blocked) blocks_.insert(block);
}

bool DirectoryView::erase_node(NodeId id) {
  nodes_by_id_.erase(id);
  return nodes_.erase(id) != 0;
}

bool DirectoryView::erase_channel(ChannelId id) {
  const auto found = channels_.find(id);
  if (found == channels_.end()) return false;
  const auto incarnations = incarnations_.find(found->second.name);
  incarnations->second.erase(id);
  if (incarnations->second.empty()) incarnations_.erase(incarnations);
  channels_by_id_.erase(id);
  channels_.erase(found);
  return true;
}

}  // namespace tracksplit
