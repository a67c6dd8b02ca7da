#include "roles/coordinator/metadata/directory_publisher.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/directory/view_digest.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {
namespace {

bool needs_config(const DirectoryPublisher::Subscriber& subscriber, const ChannelEntry& channel) {
  return channel.config &&
         (subscriber.role == Role::ingest || contains_node(channel.replicas, subscriber.node) ||
          contains_node(channel.retiring, subscriber.node));
}

/// A processor needs its own entry, and those of the mergers that it must fence.
bool is_needed_by_processor(NodeId processor, const NodeEntry& node) {
  return node.id == processor || node.state == NodeState::lost;
}

}  // namespace

DirectoryPublisher::DirectoryPublisher(LinkPool& links, DirectoryUpdate snapshot) : links_(links) {
  view_.apply_update(std::move(snapshot));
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
  send_update(link, std::move(update), list_missing_entries(subscriber, registration.held_entries));
}

DirectoryPublisher::ChannelChanges DirectoryPublisher::list_missing_entries(
    const Subscriber& merger, const std::vector<EntryStamp>& held) const {
  ChannelChanges changes;
  std::set<ChannelId> current_ids;
  for (const EntryStamp& stamp : held) {
    const ChannelEntry* entry = view_.find_channel(stamp.id);
    if (entry == nullptr) {
      changes.removed_ids.push_back(stamp.id);
    } else if (entry->revision == stamp.revision && (stamp.has_config || !needs_config(merger, *entry))) {
      current_ids.insert(stamp.id);
    }
  }
  for (const auto& [id, entry] : view_.get_channels()) {
    if (!current_ids.contains(id)) changes.entries.emplace_back(&entry, needs_config(merger, entry));
  }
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
  std::erase(found->second, link);
  if (found->second.empty()) watchers_.erase(found);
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
    if (!subscriber.watched_names.contains(name)) {
      if (name.size() > max_watched_name_size || subscriber.watched_names.size() >= max_watched_name_count) {
        throw ProtocolError(fmt::format("a watch exceeds max_name_size={} or max_name_count={}",
                                        max_watched_name_size, max_watched_name_count));
      }
      subscriber.watched_names.insert(name);
      watchers_[name].push_back(link_id);
    }
    if (digest == compute_name_digest(view_, name, includes_configs)) continue;
    link->send(NameEntries{name, copy_name_entries(view_, name, includes_configs),
                           view_.get_next_channel_id(),
                           /*is_current=*/true});
  }
  if (!request.added.empty()) link->send(WatchConfirmed{request.serial, view_.get_next_channel_id()});
}

std::vector<LinkId> DirectoryPublisher::list_recipients(const ChannelEntry& entry) const {
  const auto found = watchers_.find(entry.name);
  std::vector<LinkId> links = found != watchers_.end() ? found->second : std::vector<LinkId>();
  for (const auto& [merger, link] : merger_links_) links.push_back(link);
  return links;
}

std::map<LinkId, DirectoryPublisher::ChannelChanges> DirectoryPublisher::distribute_channels(
    const DirectoryUpdate& update) const {
  std::map<LinkId, ChannelChanges> changes;
  for (const ChannelEntry& entry : update.channels) {
    // A node keeps a configuration that it has, so only a changed one is sent again.
    const ChannelEntry* previous = view_.find_channel(entry.id);
    const bool has_same_config = previous != nullptr && previous->config == entry.config;
    for (const LinkId link : list_recipients(entry)) {
      const Subscriber& subscriber = subscribers_.at(link);
      changes[link].entries.emplace_back(
          &entry,
          needs_config(subscriber, entry) && !(has_same_config && needs_config(subscriber, *previous)));
    }
  }
  for (const ChannelId id : update.removed_channels) {
    if (const ChannelEntry* entry = view_.find_channel(id)) {
      for (const LinkId link : list_recipients(*entry)) changes[link].removed_ids.push_back(id);
    }
  }
  return changes;
}

void DirectoryPublisher::send_update(Link& link, DirectoryUpdate update, const ChannelChanges& changes) {
  update.removed_channels = changes.removed_ids;
  for (const auto& [entry, sends_config] : changes.entries) {
    std::optional<ChannelConfig>& config = update.channels.emplace_back(*entry).config;
    if (sends_config) link.send(ChannelConfigNotice{entry->id, *std::move(config)});
    config.reset();
  }
  link.send(update);
}

void DirectoryPublisher::publish(const DirectoryUpdate& update) {
  const bool concerns_all = !update.nodes.empty() || !update.removed_nodes.empty() ||
                            !update.blocks.empty() || !update.removed_blocks.empty() ||
                            update.unknown_ids != view_.get_unknown_ids() ||
                            update.cluster_version > view_.get_cluster_version();
  if (concerns_all) update_processors(update);
  const std::map<LinkId, ChannelChanges> channel_changes = distribute_channels(update);
  view_.apply_update(update);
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
