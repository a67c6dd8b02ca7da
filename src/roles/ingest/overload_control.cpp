#include "roles/ingest/overload_control.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr Duration recovery_time = 3 * max_output_delay;

}  // namespace

bool OverloadControl::handle_message(NodeId merger, const MergerLag& message) {
  Node& node = nodes_[merger];
  // Pacing shortens a disk's commits until it no longer detects its limit.
  node.has_idle_time = message == MergerLag{} ? !node.lag.lacks_disk_bandwidth : message.has_idle_time;
  return std::exchange(node.lag, message) != message;
}

bool OverloadControl::handle_message(NodeId merger, const MergerCutoff& message) {
  const ChannelRank previous = get_cutoff(merger);
  nodes_[merger].controller.set_announced_cutoff(message.cutoff, runtime_.now());
  return get_cutoff(merger) != previous;
}

void OverloadControl::announce_overrun(bool is_overrunning) {
  is_overrun_announced_ = is_overrunning;
  for (const NodeId merger : connected_mergers_) {
    if (Link* link = links_.find_dialed(merger)) link->send(MergerLag{.is_overrunning = is_overrunning});
  }
}

void OverloadControl::handle_link_up(NodeId merger) {
  std::erase_if(connected_mergers_, [this](NodeId id) { return links_.find_dialed(id) == nullptr; });
  connected_mergers_.insert(merger);
  if (const auto silence = silence_start_times_.extract(merger))
    pauses_.record_pause(merger, runtime_.get_observed_time() - silence.mapped(), runtime_.now());
  if (const auto found = recovery_end_times_.find(merger); found != recovery_end_times_.end())
    found->second = runtime_.now() + recovery_time;
}

void OverloadControl::handle_link_down(NodeId merger, LinkLoss loss) {
  if (loss == LinkLoss::closed) {
    nodes_.erase(merger);
    silence_start_times_.erase(merger);
  } else if (!has_long_queue(merger)) {
    const Timing& timing = links_.get_timing();
    const Duration timeout =
        timing.silence_timeout + (is_overloaded(merger) ? timing.get_lag_allowance() : 0us);
    silence_start_times_[merger] = runtime_.get_observed_time() - timeout;
  }
  recovery_end_times_[merger] = Instant::max();
}

void OverloadControl::detect_own_pause() {
  const Duration unobserved_time = runtime_.now() - runtime_.get_observed_time();
  const Duration duration = unobserved_time - std::exchange(unobserved_time_, unobserved_time);
  if (!runtime_.is_starved()) pauses_.record_pause(directory_.get_self_id(), duration, runtime_.now());
}

Duration OverloadControl::get_pause_allowance(NodeId node) const {
  return std::max(pauses_.get_allowance(node, runtime_.now()),
                  pauses_.get_allowance(directory_.get_self_id(), runtime_.now()));
}

void OverloadControl::add_sample(NodeId node, LatenessSample sample) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || !found->second.lacks_capacity()) return;
  sample.pause_allowance = get_pause_allowance(node);
  found->second.controller.add_sample(sample);
}

void OverloadControl::add_waiting_channel(NodeId node) {
  if (const auto found = nodes_.find(node); found != nodes_.end())
    found->second.controller.add_waiting_channel();
}

void OverloadControl::record_progress(NodeId node) {
  if (const auto found = nodes_.find(node); found != nodes_.end())
    found->second.controller.record_progress(runtime_.now());
}

void OverloadControl::update_cutoffs() {
  std::erase_if(queues_, [](const auto& item) { return item.second.empty(); });
  std::erase_if(recovery_end_times_, [this](const auto& item) {
    return item.second <= runtime_.now() || links_.find_dialed(item.first) == nullptr;
  });
  std::erase_if(merger_channels_,
                [this](const auto& item) { return links_.find_dialed(item.first) == nullptr; });
  std::erase_if(silence_start_times_,
                [this](const auto& item) { return links_.find_dialed(item.first) == nullptr; });
  if (runtime_.is_overrunning() != is_overrun_announced_) announce_overrun(runtime_.is_overrunning());
  nodes_[directory_.get_self_id()].lag.is_lagging = runtime_.is_overrunning();
  const auto is_spare = [this](const auto& item) {
    return item.second.role == Role::merger && item.second.state == NodeState::up &&
           !is_overloaded(item.first) && get_cutoff(item.first) == no_cutoff;
  };
  has_spare_mergers_ =
      nodes_.size() > 1 && directory_.is_coordinator_reachable() &&
      std::ranges::count_if(directory_.get_nodes(), is_spare) >= std::ptrdiff_t{replication_factor};
  for (const auto& [leader, queue] : queues_) {
    for (const ChannelId channel : queue.list_overdue_channels()) suspend_overdue_channel(channel, leader);
  }
  for (auto& [id, node] : nodes_) {
    const bool is_self = id == directory_.get_self_id();
    node.controller.update_proposal(runtime_.now(),
                                    {.is_overloaded = is_overloaded(id),
                                     .can_move_channels = !is_self && has_spare_mergers_,
                                     .is_running = is_self && runtime_.is_starved()},
                                    [this, node_id = id] { return list_ranks(node_id); });
    const ChannelRank& proposal = node.controller.get_proposal();
    if (Link* link = links_.find_dialed(id);
        link != nullptr && std::exchange(node.sent_proposal, proposal) != proposal)
      link->send(MergerCutoff{proposal});
  }
  std::erase_if(nodes_, [this](const auto& item) {
    const auto& [id, node] = item;
    return (node.lag == MergerLag{} && node.controller.is_idle(runtime_.now())) ||
           (id != directory_.get_self_id() && links_.find_dialed(id) == nullptr);
  });
}

void OverloadControl::suspend_overdue_channel(ChannelId id, NodeId leader) {
  const ChannelEntry* channel = directory_.find_channel(id);
  // A move is better than a suspension.
  if (channel == nullptr || has_spare_mergers_ || is_quorum_recovering(*channel)) return;
  const std::vector<NodeId> mergers = list_limiting_mergers(*channel, leader);
  if (mergers.empty()) return;
  const NodeId merger = std::ranges::count(mergers, leader) != 0 ? leader : mergers.front();
  const ChannelRank rank = get_channel_rank(*channel);
  if (rank >= get_cutoff(merger) || get_pause_allowance(merger) > 0us || !nodes_.at(merger).lacks_capacity())
    return;
  if (const std::vector<ChannelRank> ranks = list_ranks(merger); !ranks.empty() && rank > ranks.front())
    nodes_.at(merger).controller.limit_cutoff(rank, runtime_.now());
}

SendQueue* OverloadControl::find_queue(NodeId leader, const std::vector<NodeId>& mergers) {
  if (mergers.empty()) return nullptr;
  const auto get_rank = [this](ChannelId id) {
    const ChannelEntry* channel = directory_.find_channel(id);
    return channel == nullptr ? no_cutoff : get_channel_rank(*channel);
  };
  SendQueue::Conditions conditions;
  for (const NodeId merger : mergers) {
    const MergerLag& lag = nodes_.at(merger).lag;
    conditions.lag.lacks_disk_bandwidth |= lag.lacks_disk_bandwidth;
    conditions.lag.is_overrunning |= lag.is_overrunning;
    conditions.has_cutoff |= get_cutoff(merger) != no_cutoff;
  }
  // Every replica writes the same bytes, so the channels of all leaders wait for the same disks. Only one
  // queue can serve the oldest of their units first.
  const NodeId key = conditions.waits_for_disk() ? std::ranges::min(mergers) : leader;
  SendQueue& queue = queues_.try_emplace(key, runtime_, get_rank).first->second;
  queue.set_conditions(conditions);
  return &queue;
}

ChannelRank OverloadControl::get_cutoff(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? no_cutoff : found->second.controller.get_cutoff();
}

const OverloadControl::Node* OverloadControl::find_limiting_node(NodeId merger) const {
  const auto found = nodes_.find(merger);
  // An overrun may be the start of a shortage, which the utilization shows only later.
  return found != nodes_.end() && (found->second.lacks_capacity() || found->second.lag.is_overrunning)
             ? &found->second
             : nullptr;
}

std::vector<NodeId> OverloadControl::list_limiting_mergers(const std::vector<NodeId>& replicas,
                                                           NodeId leader) const {
  if (nodes_.empty()) return {};
  std::vector<NodeId> overloaded;
  size_t timely_count = 0;
  for (const NodeId merger : replicas) {
    const NodeEntry* node = directory_.find_node(merger);
    if (node == nullptr || node->state >= NodeState::down) continue;
    if (find_limiting_node(merger) != nullptr) {
      overloaded.push_back(merger);
    } else {
      ++timely_count;
    }
  }
  if (timely_count <= replicas.size() / 2) return overloaded;
  // Two followers commit without the leader's disk, but not without its loop.
  const Node* node = find_limiting_node(leader);
  if (node == nullptr || (!node->lag.is_lagging && get_cutoff(leader) == no_cutoff)) return {};
  return {leader};
}

NodeId OverloadControl::find_suspending_node(const ChannelEntry& channel,
                                             const std::vector<NodeId>& mergers) const {
  const auto is_suspending = [&](NodeId node) { return get_channel_rank(channel) >= get_cutoff(node); };
  if (is_suspending(directory_.get_self_id())) return directory_.get_self_id();
  // A suspension expires only while its node is overloaded.
  auto merger =
      std::ranges::find_if(mergers, [&](NodeId node) { return is_suspending(node) && is_overloaded(node); });
  if (merger == mergers.end()) merger = std::ranges::find_if(mergers, is_suspending);
  return merger == mergers.end() ? NodeId::none : *merger;
}

bool OverloadControl::is_overloaded(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.lag != MergerLag{};
}

bool OverloadControl::has_long_queue(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() &&
         (found->second.lag.is_overrunning || found->second.lag.lacks_disk_bandwidth);
}

bool OverloadControl::is_quorum_recovering(const ChannelEntry& channel) const {
  const auto is_recovering = [this](NodeId merger) { return recovery_end_times_.contains(merger); };
  return 2 * std::ranges::count_if(channel.replicas, is_recovering) >= std::ssize(channel.replicas);
}

std::vector<ChannelRank> OverloadControl::list_ranks(NodeId node) const {
  std::vector<ChannelRank> ranks;
  if (node == directory_.get_self_id()) {
    for (const ChannelId id : list_own_channels_()) {
      if (const ChannelEntry* channel = directory_.find_channel(id))
        ranks.push_back(get_channel_rank(*channel));
    }
  } else {
    const auto add_channel = [&](const ChannelRank& rank, const std::vector<NodeId>& replicas) {
      if (std::ranges::count(replicas, node) != 0 &&
          std::ranges::count(list_limiting_mergers(replicas, replicas.front()), node) != 0)
        ranks.push_back(rank);
    };
    // This ingest's own entries are more recent than the merger's list.
    std::set<ChannelId> own_channels;
    for (const auto& [id, channel] : directory_.get_channels()) {
      own_channels.insert(channel.timeline_start);
      if (channel.state == ChannelState::live) add_channel(get_channel_rank(channel), channel.replicas);
    }
    if (const auto found = merger_channels_.find(node); found != merger_channels_.end()) {
      for (const auto& [rank, replicas] : found->second.channels) {
        if (!own_channels.contains(rank.timeline_start)) add_channel(rank, replicas);
      }
    }
  }
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace tracksplit
