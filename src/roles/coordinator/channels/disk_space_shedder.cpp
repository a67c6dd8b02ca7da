#include "roles/coordinator/channels/disk_space_shedder.h"

#include <fmt/format.h>

#include "protocol/peer/channel_rank.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/placement/placement.h"

#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

/// A log starts at the keyframe before a checkpoint. This is the sum of their usual intervals.
constexpr Duration replay_duration = 3s;

/// Returns the bytes that a replica of `channel` keeps on a disk that is low on space.
int64_t compute_min_size(const ChannelEntry& channel) {
  if (!channel.config) return 0;
  const Duration duration = compute_max_viewer_delay(*channel.config) + min_retention + replay_duration;
  return compute_replica_demand(*channel.config).kbps * (duration / 1ms) / 8;
}

/// A channel commits without one of its three disks.
template <class Predicate>
bool affects_quorum(const ChannelEntry& channel, Predicate is_affected) {
  return 2 * std::ranges::count_if(channel.replicas, is_affected) >= std::ssize(channel.replicas);
}

ChannelList list_channels(const ClusterState& state, const std::map<NodeId, int64_t>& limits) {
  return state.get_index().list_by_merger([&](NodeId merger) { return limits.contains(merger); });
}

/// Whether another merger has capacity for the replica of `channel` on `source`.
bool can_move_replica(const ClusterState& state, const ChannelEntry& channel, NodeId source) {
  if (!channel.config) return false;
  const ReplicaDemand demand = compute_replica_demand(*channel.config);
  return std::ranges::any_of(state.get_view().get_nodes(), [&](const auto& item) {
    const auto& [id, node] = item;
    return node.role == Role::merger && state.is_available(id) && !contains_node(channel.replicas, id) &&
           !state.get_status(id).was_evacuated && !is_machine_taken(state, channel.replicas, source, node) &&
           find_exhausted_resource(state, node, demand) == nullptr;
  });
}

}  // namespace

DiskSpaceShedder::Actions DiskSpaceShedder::plan_actions() {
  Sizes limits = list_small_disks();
  std::erase_if(full_times_, [&](const auto& item) {
    return !limits.contains(item.first) || !state_.get_status(item.first).load.disk.is_full;
  });
  if (limits.empty()) return {};

  Sizes needed_sizes;
  for (const auto& [merger, limit] : limits) {
    needed_sizes[merger] = 0;
    if (state_.get_status(merger).load.disk.is_full) full_times_.try_emplace(merger, state_.now());
  }
  for (const ChannelEntry& channel : list_channels(state_, limits)) {
    const int64_t size = compute_min_size(channel);
    for (const NodeId merger : channel.replicas) needed_sizes[merger] += size;
  }
  Actions actions;
  expire_ended_channels(limits, needed_sizes, actions);
  for (auto& [merger, time] : full_times_) {
    if (state_.now() - time < min_retention) continue;
    // Everything that can expire has expired, so the estimate is too low, as with a long keyframe interval.
    limits[merger] = std::min(limits[merger], needed_sizes[merger] / 2);
  }
  end_lowest_channels(limits, actions);
  return actions;
}

DiskSpaceShedder::Sizes DiskSpaceShedder::list_small_disks() const {
  Sizes limits;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role != Role::merger || !state_.is_available(id)) continue;
    const NodeStatus& status = state_.get_status(id);
    const DiskLoad& disk = status.load.disk;
    if (disk.max_size && (disk.is_full || std::cmp_less(*disk.max_size, status.usage.demand.disk_bytes)))
      limits[id] = static_cast<int64_t>(*disk.max_size);
  }
  return limits;
}

void DiskSpaceShedder::expire_ended_channels(const Sizes& limits, const Sizes& needed_sizes,
                                             Actions& actions) {
  // A log that is more than half full does not copy an ended channel out of its oldest segment.
  const auto is_blocked = [&](NodeId merger) {
    return full_times_.contains(merger) ||
           (limits.contains(merger) && 2 * needed_sizes.at(merger) > limits.at(merger));
  };
  for (const ChannelEntry& channel : list_channels(state_, limits)) {
    const ChannelId id = channel.id;
    if (channel.state < ChannelState::stopping || !channel.config || !affects_quorum(channel, is_blocked))
      continue;
    const Duration age = state_.now() - state_.get_status(id).state_time;
    if (age < compute_max_viewer_delay(*channel.config) + min_retention) {
      for (const NodeId merger : channel.replicas) {
        if (full_times_.contains(merger)) full_times_[merger] = state_.now();
      }
    } else if (channel.state == ChannelState::ended) {
      actions.expired_channels.push_back(id);
    }
  }
}

void DiskSpaceShedder::end_lowest_channels(const Sizes& limits, Actions& actions) const {
  ChannelList channels = list_channels(state_, limits);
  std::erase_if(channels, [](const ChannelEntry& channel) { return channel.state != ChannelState::live; });
  std::ranges::sort(channels, {}, [](const ChannelEntry& channel) { return get_channel_rank(channel); });
  Sizes kept_sizes;
  for (const ChannelEntry& channel : channels) {
    const int64_t size = compute_min_size(channel);
    // The end of a merger's only channel would help no other.
    const auto lacks_space = [&](NodeId merger) {
      return limits.contains(merger) && kept_sizes[merger] != 0 &&
             kept_sizes[merger] + size > limits.at(merger) && !can_move_replica(state_, channel, merger);
    };
    if (!affects_quorum(channel, lacks_space)) {
      for (const NodeId merger : channel.replicas) kept_sizes[merger] += size;
      continue;
    }
    actions.ended_channels[channel.id] = fmt::format(
        "the cluster has lost capacity and ends its lowest channels: the disk of node {:?} is full",
        state_.get_view().find_node(*std::ranges::find_if(channel.replicas, lacks_space))->name);
  }
}

}  // namespace tracksplit
