#include "roles/coordinator/directory_publisher.h"

#include "adapters/directory/control_link.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {
namespace {

Bytes encode_without_configs(DirectoryUpdate update) {
  for (ChannelEntry& channel : update.channels) channel.config.reset();
  return encode_to_bytes(update);
}

void send_config_if_needed(Link& link, const DirectoryPublisher::Subscriber& subscriber,
                           const ChannelEntry& channel) {
  const bool is_needed = subscriber.role == Role::ingest ||
                         contains_node(channel.replicas, subscriber.node) ||
                         contains_node(channel.retiring, subscriber.node);
  if (is_needed && channel.config) link.send(ChannelConfigNotice{channel.id, *channel.config});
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
  // Only edges skip the snapshot: a view that came from a merger may lack configurations.
  if (subscriber.role == Role::edge && registration.has_view && registration.version == view_.get_version()) {
    return link.send(make_empty_update());
  }
  for (const auto& [id, channel] : view_.get_channels()) send_config_if_needed(link, subscriber, channel);
  if (encoded_snapshot_.empty()) encoded_snapshot_ = encode_without_configs(view_.make_snapshot());
  link.send(EncodedDirectoryUpdate{{encoded_snapshot_}});
}

void DirectoryPublisher::publish(const DirectoryUpdate& update) {
  DirectoryUpdate processor_update{.version = update.version, .next_channel_id = update.next_channel_id};
  for (const NodeId id : update.removed_nodes) {
    const NodeEntry* node = view_.find_node(id);
    if (node != nullptr && node->state == NodeState::lost) processor_update.removed_nodes.push_back(id);
  }
  view_.apply_update(update);
  encoded_snapshot_ = {};
  const EncodedDirectoryUpdate encoded{{encode_without_configs(update)}};
  for (const auto& [link_id, subscriber] : subscribers_) {
    Link* link = links_.find(link_id);
    if (link == nullptr) continue;
    if (!is_processor(subscriber.role)) {
      for (const ChannelEntry& channel : update.channels) send_config_if_needed(*link, subscriber, channel);
      link->send(encoded);
    } else {
      processor_update.nodes.clear();
      for (const NodeEntry& node : update.nodes) {
        if (is_needed_by_processor(subscriber.node, node)) processor_update.nodes.push_back(node);
      }
      if (!processor_update.nodes.empty() || !processor_update.removed_nodes.empty())
        link->send(processor_update);
    }
  }
}

DirectoryUpdate DirectoryPublisher::make_empty_update() const {
  return {.version = view_.get_version(), .next_channel_id = view_.get_next_channel_id()};
}

}  // namespace tracksplit
