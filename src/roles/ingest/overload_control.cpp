#include "roles/ingest/overload_control.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// An earlier merger ignores a SuspensionRecord, and as a leader would acknowledge its units.
constexpr uint16_t min_suspension_version = 3;

}  // namespace

bool OverloadControl::handle_message(NodeId merger, const MergerLag& message) {
  return std::exchange(nodes_[merger].lag, message) != message;
}

bool OverloadControl::handle_message(NodeId merger, const MergerCutoff& message) {
  const ChannelRank previous = get_cutoff(merger);
  nodes_[merger].controller.set_announced_cutoff(message.cutoff, runtime_.now());
  return get_cutoff(merger) != previous;
}

void OverloadControl::add_sample(NodeId node, const LatenessSample& sample) {
  if (const auto found = nodes_.find(node); found != nodes_.end())
    found->second.controller.add_sample(sample);
}

void OverloadControl::record_progress(NodeId node) {
  if (const auto found = nodes_.find(node); found != nodes_.end())
    found->second.controller.record_progress(runtime_.now());
}

void OverloadControl::update_cutoffs() {
  std::erase_if(queues_, [](const auto& item) { return item.second.empty(); });
  nodes_[directory_.get_self_id()].lag.is_lagging = runtime_.is_overrunning();
  for (auto& [id, node] : nodes_) {
    node.controller.update_proposal(runtime_.now(), [this, node_id = id] { return list_ranks(node_id); });
    const ChannelRank& proposal = node.controller.get_proposal();
    if (Link* link = links_.find_dialed(id);
        link != nullptr && std::exchange(node.sent_proposal, proposal) != proposal)
      link->send(MergerCutoff{proposal});
  }
  std::erase_if(nodes_, [this](const auto& item) {
    const auto& [id, node] = item;
    return (node.lag == MergerLag{} && node.controller.get_cutoff() == no_cutoff) ||
           (id != directory_.get_self_id() && links_.find_dialed(id) == nullptr);
  });
}

ChannelRank OverloadControl::get_cutoff(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? no_cutoff : found->second.controller.get_cutoff();
}

std::vector<NodeId> OverloadControl::list_limiting_mergers(const ChannelEntry& channel, NodeId leader) const {
  if (nodes_.empty()) return {};
  std::vector<NodeId> overloaded;
  size_t timely_count = 0;
  for (const NodeId merger : channel.replicas) {
    const NodeEntry* node = directory_.find_node(merger);
    if (node == nullptr || node->state >= NodeState::down) continue;
    if (nodes_.contains(merger)) {
      overloaded.push_back(merger);
    } else {
      ++timely_count;
    }
  }
  if (timely_count <= channel.replicas.size() / 2) return overloaded;
  // Two followers commit without the leader's disk, but not without its loop.
  const auto found = nodes_.find(leader);
  if (found == nodes_.end() || (!found->second.lag.is_lagging && get_cutoff(leader) == no_cutoff)) return {};
  return {leader};
}

NodeId OverloadControl::find_suspending_node(const ChannelEntry& channel,
                                             const std::vector<NodeId>& mergers) const {
  const auto is_suspending = [&](NodeId node) { return get_channel_rank(channel) >= get_cutoff(node); };
  if (is_suspending(directory_.get_self_id())) return directory_.get_self_id();
  const auto merger = std::ranges::find_if(mergers, is_suspending);
  return merger == mergers.end() ? NodeId::none : *merger;
}

std::vector<ChannelRank> OverloadControl::list_ranks(NodeId node) const {
  const auto is_outdated = [](const auto& item) {
    const NodeEntry& entry = item.second;
    return entry.role == Role::merger && entry.state != NodeState::lost &&
           entry.protocol_version < min_suspension_version;
  };
  if (std::ranges::any_of(directory_.get_nodes(), is_outdated)) return {};
  std::vector<ChannelRank> ranks;
  if (node == directory_.get_self_id()) {
    for (const ChannelId id : list_own_channels_()) {
      if (const ChannelEntry* channel = directory_.find_channel(id))
        ranks.push_back(get_channel_rank(*channel));
    }
  } else {
    for (const auto& [id, channel] : directory_.get_channels()) {
      if (channel.state == ChannelState::live && std::ranges::count(channel.replicas, node) != 0 &&
          std::ranges::count(list_limiting_mergers(channel, channel.replicas.front()), node) != 0)
        ranks.push_back(get_channel_rank(channel));
    }
  }
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace tracksplit
