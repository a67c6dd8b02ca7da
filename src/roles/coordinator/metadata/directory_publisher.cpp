#include "roles/coordinator/metadata/directory_publisher.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/directory/view_digest.h"

namespace tracksplit {
namespace {

/// A processor needs its own entry, and those of the mergers that it must fence.
bool is_needed_by_processor(NodeId processor, const NodeEntry& node) {
  return node.id == processor || node.state == NodeState::lost;
}

}  // namespace

DirectoryPublisher::DirectoryPublisher(LinkPool& links, DirectoryUpdate snapshot) : links_(links) {
  view_.apply_update(std::move(snapshot));
  merger_entries_.update_routes();
  for (const auto& [id, entry] : view_.get_channels()) merger_entries_.add_entry(entry);
}

void DirectoryPublisher::add_subscriber(Link& link, const RegisterNode& registration) {
  const Subscriber& subscriber = subscribers_[link.get_id()] = {registration.node.id, registration.node.role};
  DirectoryUpdate update = view_.make_empty_update();
  if (is_processor(subscriber.role)) {
    update.is_snapshot = true;
    for (const auto& [id, node] : view_.get_nodes()) {
      if (is_needed_by_processor(subscriber.node, node)) update.nodes.push_back(node);
    }
    return link.send(update);
  }
  link.send(buckets_.encode_missing_buckets(registration.digest));
  if (subscriber.role != Role::merger) return link.send(update);
  merger_links_[subscriber.node] = link.get_id();
  send_update(link, std::move(update), list_missing_entries(registration));
}

DirectoryPublisher::ChannelChanges DirectoryPublisher::list_missing_entries(
    const RegisterNode& merger) const {
  ChannelChanges changes;
  std::set<ChannelId> ids = merger_entries_.list_ids(merger.node.id);
  for (const CopyInventory::Channel& stored : merger.copies.channels) {
    const ChannelEntry* entry = view_.find_channel(stored.id);
    if (entry == nullptr || ids.contains(stored.id)) continue;
    changes.entries.emplace_back(entry, false);
    changes.dropped_ids.push_back(stored.id);
  }
  for (const EntryStamp& stamp : merger.held_entries) {
    if (!ids.contains(stamp.id)) {
      (view_.find_channel(stamp.id) == nullptr ? changes.removed_ids : changes.dropped_ids)
          .push_back(stamp.id);
    } else if (const ChannelEntry& entry = *view_.find_channel(stamp.id);
               entry.revision == stamp.revision && stamp.has_config == entry.config.has_value()) {
      ids.erase(stamp.id);
    }
  }
  for (const ChannelId id : ids) changes.entries.emplace_back(view_.find_channel(id), true);
  return changes;
}

void DirectoryPublisher::remove_subscriber(LinkId link) {
  const auto item = subscribers_.extract(link);
  if (item.empty()) return;
  merger_links_.erase(item.mapped().node);
  for (const std::string& name : item.mapped().watched_names) remove_watcher(link, name);
}

void DirectoryPublisher::remove_watcher(LinkId link, const std::string& name) {
  const auto found = watchers_.find(name);
  std::erase(found->second.links, link);
  if (found->second.links.empty()) watchers_.erase(found);
}

void DirectoryPublisher::watch_names(LinkId link_id, const WatchNames& request) {
  Subscriber& subscriber = subscribers_.at(link_id);
  if (!watches_names(subscriber.role)) throw ProtocolError("only ingests and edges watch names");
  Link* link = links_.find(link_id);
  if (link == nullptr) return;
  for (const std::string& name : request.removed) {
    if (subscriber.watched_names.erase(name) != 0) remove_watcher(link_id, name);
  }
  const bool includes_configs = subscriber.role == Role::ingest;
  for (const auto& [name, digest] : request.added) {
    if (name.size() > max_watched_name_size || (subscriber.watched_names.size() >= max_watched_name_count &&
                                                !subscriber.watched_names.contains(name))) {
      throw ProtocolError(fmt::format("a watch exceeds max_name_size={} or max_name_count={}",
                                      max_watched_name_size, max_watched_name_count));
    }
    Watchers& watchers = watchers_[name];
    if (subscriber.watched_names.insert(name).second) watchers.links.push_back(link_id);
    std::optional<uint64_t>& own_digest = watchers.digests.at(includes_configs ? 1 : 0);
    if (!own_digest) own_digest = compute_name_digest(view_, name, includes_configs);
    if (digest == own_digest) continue;
    link->send(NameEntries{name, copy_name_entries(view_, name, includes_configs),
                           view_.get_next_channel_id(),
                           /*is_current=*/true});
  }
  if (!request.added.empty()) link->send(WatchConfirmed{request.serial, view_.get_next_channel_id()});
}

std::span<const LinkId> DirectoryPublisher::list_watchers(const std::string& name) const {
  const auto found = watchers_.find(name);
  return found != watchers_.end() ? found->second.links : std::span<const LinkId>();
}

void DirectoryPublisher::reset_digests(const std::string& name) {
  if (const auto found = watchers_.find(name); found != watchers_.end()) found->second.digests = {};
}

DirectoryPublisher::Distribution DirectoryPublisher::apply_update(const DirectoryUpdate& update) {
  Distribution distribution;
  std::map<ChannelId, PreviousEntry> previous_entries;
  for (const ChannelEntry& entry : update.channels) {
    reset_digests(entry.name);
    PreviousEntry& previous = previous_entries[entry.id];
    if (const ChannelEntry* stored = view_.find_channel(entry.id)) {
      previous = {merger_entries_.list_mergers(*stored), true, stored->config == entry.config};
      merger_entries_.remove_entry(*stored);
    }
  }
  for (const ChannelId id : update.removed_channels) {
    const ChannelEntry* stored = view_.find_channel(id);
    if (stored == nullptr) continue;
    reset_digests(stored->name);
    for (const LinkId link : list_watchers(stored->name)) distribution[link].removed_ids.push_back(id);
    for (const NodeId merger : merger_entries_.list_mergers(*stored)) {
      if (const auto link = merger_links_.find(merger); link != merger_links_.end())
        distribution[link->second].removed_ids.push_back(id);
    }
    merger_entries_.remove_entry(*stored);
  }
  if (!view_.apply_update(update).nodes.empty()) {
    for (auto& [id, mergers] : merger_entries_.update_routes())
      previous_entries[id] = {std::move(mergers), false, true};
  }
  for (const ChannelEntry& entry : update.channels) merger_entries_.add_entry(entry);
  for (const auto& [id, previous] : previous_entries)
    distribute_entry(*view_.find_channel(id), previous, distribution);
  return distribution;
}

// A node keeps a configuration that it has, so only a changed one is sent again.
void DirectoryPublisher::distribute_entry(const ChannelEntry& entry, const PreviousEntry& previous,
                                          Distribution& distribution) const {
  for (const LinkId link : previous.is_changed ? list_watchers(entry.name) : std::span<const LinkId>())
    distribution[link].entries.emplace_back(
        &entry, !previous.has_same_config && subscribers_.at(link).role == Role::ingest);
  const std::set<NodeId> mergers = merger_entries_.list_mergers(entry);
  std::vector<NodeId> recipients;
  std::ranges::set_union(mergers, previous.mergers, std::back_inserter(recipients));
  for (const NodeId merger : recipients) {
    const auto link = merger_links_.find(merger);
    const bool is_new = !previous.mergers.contains(merger);
    const bool is_dropped = !mergers.contains(merger);
    if (link == merger_links_.end() || !(previous.is_changed || is_new || is_dropped)) continue;
    ChannelChanges& changes = distribution[link->second];
    changes.entries.emplace_back(&entry, is_new || (!is_dropped && !previous.has_same_config));
    if (is_dropped) changes.dropped_ids.push_back(entry.id);
  }
}

void DirectoryPublisher::send_update(Link& link, DirectoryUpdate update,
                                     const ChannelChanges& changes) const {
  update.removed_channels = changes.removed_ids;
  for (const auto& [entry, sends_config] : changes.entries) {
    std::optional<ChannelConfig> config =
        std::exchange(update.channels.emplace_back(*entry).config, std::nullopt);
    if (sends_config && config) link.send(ChannelConfigNotice{entry->id, *std::move(config)});
  }
  link.send(update);
  if (changes.dropped_ids.empty()) return;
  update = view_.make_empty_update();
  update.removed_channels = changes.dropped_ids;
  link.send(update);
}

void DirectoryPublisher::publish(const DirectoryUpdate& update) {
  const bool concerns_all = !update.nodes.empty() || !update.removed_nodes.empty() ||
                            !update.blocks.empty() || !update.removed_blocks.empty() ||
                            update.unknown_ids != view_.get_unknown_ids() ||
                            update.cluster_version > view_.get_cluster_version();
  if (concerns_all) update_processors(update);
  const Distribution channel_changes = apply_update(update);
  buckets_.handle_update(update);

  DirectoryUpdate common = view_.make_empty_update();
  common.nodes = update.nodes;
  common.removed_nodes = update.removed_nodes;
  common.blocks = update.blocks;
  common.removed_blocks = update.removed_blocks;
  for (const auto& [link_id, changes] : channel_changes) {
    if (Link* link = links_.find(link_id)) send_update(*link, common, changes);
  }
  if (!concerns_all) return;
  const EncodedDirectoryUpdate encoded{{encode_to_bytes(common)}};
  for (const auto& [link_id, subscriber] : subscribers_) {
    if (is_processor(subscriber.role) || channel_changes.contains(link_id)) continue;
    if (Link* link = links_.find(link_id)) link->send(encoded);
  }
}

void DirectoryPublisher::update_processors(const DirectoryUpdate& update) {
  DirectoryUpdate processor_update{.version = update.version,
                                   .next_channel_id = update.next_channel_id,
                                   .cluster_version = update.cluster_version};
  const bool is_upgrade = update.cluster_version > view_.get_cluster_version();
  for (const NodeId id : update.removed_nodes) {
    const NodeEntry* node = view_.find_node(id);
    if (node != nullptr && node->state == NodeState::lost) processor_update.removed_nodes.push_back(id);
  }
  for (const auto& [link_id, subscriber] : subscribers_) {
    if (!is_processor(subscriber.role)) continue;
    processor_update.nodes.clear();
    for (const NodeEntry& node : update.nodes) {
      if (is_needed_by_processor(subscriber.node, node)) processor_update.nodes.push_back(node);
    }
    if (!is_upgrade && processor_update.nodes.empty() && processor_update.removed_nodes.empty()) continue;
    if (Link* link = links_.find(link_id)) link->send(processor_update);
  }
}

}  // namespace tracksplit
