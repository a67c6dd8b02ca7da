#include "roles/coordinator/metadata/directory_publisher.h"

#include "adapters/directory/control_link.h"
#include "adapters/directory/view_history.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {
namespace {

Bytes encode_without_configs(DirectoryUpdate update, const std::string& signature) {
  update.signature = signature;
  for (ChannelEntry& channel : update.channels) channel.config.reset();
  return encode_to_bytes(update);
}

bool needs_config(const DirectoryPublisher::Subscriber& subscriber, const ChannelEntry& channel) {
  // An expired entry can outlast all mergers of its placement, so every merger stores its settings.
  return channel.config &&
         (subscriber.role == Role::ingest || (subscriber.role == Role::merger && channel.is_expired) ||
          contains_node(channel.replicas, subscriber.node) ||
          contains_node(channel.retiring, subscriber.node));
}

/// A processor needs its own entry, and those of the mergers that it must fence.
bool is_needed_by_processor(NodeId processor, const NodeEntry& node) {
  return node.id == processor || node.state == NodeState::lost;
}

}  // namespace

DirectoryPublisher::DirectoryPublisher(LinkPool& links, DirectoryUpdate snapshot, ViewSigner signer)
    : links_(links), signer_(std::move(signer)) {
  signature_ = signer_.sign_update(snapshot, {snapshot.blocks.begin(), snapshot.blocks.end()});
  view_.apply_update(std::move(snapshot));
}

void DirectoryPublisher::add_subscriber(Link& link, const RegisterNode& registration) {
  const Subscriber subscriber{registration.node.id, registration.node.role};
  subscribers_[link.get_id()] = subscriber;
  if (is_processor(subscriber.role)) {
    DirectoryUpdate update = make_empty_update();
    update.is_snapshot = true;
    for (const auto& [id, node] : view_.get_nodes()) {
      if (is_needed_by_processor(subscriber.node, node)) update.nodes.push_back(node);
    }
    return link.send(update);
  }
  const auto send_config = [&](const ChannelEntry& channel) {
    if (needs_config(subscriber, channel)) link.send(ChannelConfigNotice{channel.id, *channel.config});
  };
  if (std::optional<DirectoryUpdate> delta = make_delta(registration)) {
    std::ranges::for_each(delta->channels, send_config);
    return link.send(EncodedDirectoryUpdate{{encode_without_configs(*std::move(delta), signature_)}});
  }
  for (const auto& [id, channel] : view_.get_channels()) send_config(channel);
  if (encoded_snapshot_.empty())
    encoded_snapshot_ = encode_without_configs(view_.make_snapshot(), signature_);
  link.send(EncodedDirectoryUpdate{{encoded_snapshot_}});
}

void DirectoryPublisher::publish(const DirectoryUpdate& update) {
  DirectoryUpdate processor_update{.version = update.version,
                                   .next_channel_id = update.next_channel_id,
                                   .cluster_version = update.cluster_version};
  const bool is_upgrade = update.cluster_version > view_.get_cluster_version();
  for (const NodeId id : update.removed_nodes) {
    const NodeEntry* node = view_.find_node(id);
    if (node != nullptr && node->state == NodeState::lost) processor_update.removed_nodes.push_back(id);
  }
  // A node keeps a configuration that it has, so only a changed one is sent again.
  std::map<ChannelId, ChannelEntry> previous_entries;
  for (const ChannelEntry& channel : update.channels) {
    const ChannelEntry* previous = view_.find_channel(channel.id);
    if (previous != nullptr && previous->config == channel.config)
      previous_entries.emplace(channel.id, *previous);
  }
  record_changes(update);
  view_.apply_update(update);
  signature_ = signer_.sign_update(update, view_.get_blocks());
  encoded_snapshot_ = {};
  const EncodedDirectoryUpdate encoded{{encode_without_configs(update, signature_)}};
  for (const auto& [link_id, subscriber] : subscribers_) {
    Link* link = links_.find(link_id);
    if (link == nullptr) continue;
    if (!is_processor(subscriber.role)) {
      for (const ChannelEntry& channel : update.channels) {
        if (!needs_config(subscriber, channel)) continue;
        const auto previous = previous_entries.find(channel.id);
        if (previous == previous_entries.end() || !needs_config(subscriber, previous->second))
          link->send(ChannelConfigNotice{channel.id, *channel.config});
      }
      link->send(encoded);
    } else {
      processor_update.nodes.clear();
      for (const NodeEntry& node : update.nodes) {
        if (is_needed_by_processor(subscriber.node, node)) processor_update.nodes.push_back(node);
      }
      if (is_upgrade || !processor_update.nodes.empty() || !processor_update.removed_nodes.empty())
        link->send(processor_update);
    }
  }
}

void DirectoryPublisher::record_changes(const DirectoryUpdate& update) {
  if (update.is_snapshot || !update.blocks.empty() || !update.removed_blocks.empty()) {
    history_.clear();
    history_size_ = 0;
    return;
  }
  Changes& changes = history_.emplace_back(
      Changes{view_.get_version().number, update.removed_nodes, update.removed_channels});
  for (const NodeEntry& node : update.nodes) changes.nodes.push_back(node.id);
  for (const ChannelEntry& channel : update.channels) changes.channels.push_back(channel.id);
  history_size_ += changes.get_size();
  while (history_size_ > view_.get_nodes().size() + view_.get_channels().size()) {
    history_size_ -= history_.front().get_size();
    history_.pop_front();
  }
}

std::optional<DirectoryUpdate> DirectoryPublisher::make_delta(const RegisterNode& registration) const {
  const ViewVersion seen = registration.version;
  const auto first = std::ranges::find(history_, seen.number, &Changes::previous_version_number);
  if (!registration.has_configs || seen.cluster_id != view_.get_version().cluster_id ||
      (first == history_.end() && seen != view_.get_version()) ||
      registration.branch_id != ViewHistory(view_).get_branch_id())
    return std::nullopt;
  std::set<NodeId> nodes;
  std::set<ChannelId> channels;
  for (auto changes = first; changes != history_.end(); ++changes) {
    nodes.insert(changes->nodes.begin(), changes->nodes.end());
    channels.insert(changes->channels.begin(), changes->channels.end());
  }
  DirectoryUpdate update = make_empty_update();
  for (const NodeId id : nodes) {
    const NodeEntry* node = view_.find_node(id);
    node != nullptr ? update.nodes.push_back(*node) : update.removed_nodes.push_back(id);
  }
  for (const ChannelId id : channels) {
    const ChannelEntry* channel = view_.find_channel(id);
    channel != nullptr ? update.channels.push_back(*channel) : update.removed_channels.push_back(id);
  }
  return update;
}

DirectoryUpdate DirectoryPublisher::make_empty_update() const {
  return {.version = view_.get_version(),
          .next_channel_id = view_.get_next_channel_id(),
          .cluster_version = view_.get_cluster_version()};
}

}  // namespace tracksplit
