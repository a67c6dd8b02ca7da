#include "roles/coordinator/placement/leader_balance.h"

#include "base/core/output_delay.h"
#include "base/core/payload_copies.h"
#include "base/core/timing.h"
#include "roles/coordinator/placement/connectivity.h"

namespace tracksplit {
namespace {

/// A leader does not hand over sooner after its election.
constexpr Duration min_placement_age = 10 * control_timing.heartbeat_interval;

/// A handover costs the viewers a short gap, so it needs a difference of a fifth and over three channels.
bool is_imbalanced(int64_t source_weight, int64_t target_weight, int64_t channel_weight) {
  return source_weight > target_weight + target_weight / 5 + 3 * channel_weight;
}

bool can_lead(const ClusterState& state, const ChannelEntry& channel, NodeId merger) {
  const NodeStatus& status = state.get_status(merger);
  const ChannelStatus& channel_status = state.get_status(channel.id);
  // New viewers of a delayed output start in the history.
  const bool lacks_history = contains_node(channel_status.backfilling_voters, merger) &&
                             compute_max_viewer_delay(*channel.config) > 0us;
  return state.is_eligible(merger) && !status.is_suspected && !is_poorly_connected(state, merger) &&
         !lacks_throughput(status.load) && !status.was_evacuated && merger != channel_status.lagging_voter &&
         !lacks_history && status.report_time >= status.connect_time;
}

/// Whether `source`, with `weight` less, would get a routine move from one more of its peers.
bool provokes_return(const ClusterState& state, NodeId source, int64_t weight) {
  const MergerUsage& usage = state.get_status(source).usage;
  return std::ranges::any_of(usage.replica_peers, [&](const auto& item) {
    const int64_t peer_weight = state.get_status(item.first).usage.leader_weight;
    return is_imbalanced(peer_weight, usage.leader_weight - weight, weight) &&
           !is_imbalanced(peer_weight, usage.leader_weight, weight);
  });
}

bool is_improvement(const ClusterState& state, NodeId source, NodeId target, int64_t weight,
                    LeaderBalance balance) {
  const int64_t source_weight = state.get_status(source).usage.leader_weight;
  const int64_t target_weight = state.get_status(target).usage.leader_weight;
  if (balance == LeaderBalance::home_zone)
    return !state.had_busy_network(target) && !state.is_avoided(target) && target_weight <= source_weight;
  // The remaining mergers have little slack, so they share the leaderships more evenly.
  if (balance == LeaderBalance::outage && !state.had_busy_network(target) && !state.is_avoided(target))
    return source_weight >= target_weight + target_weight / 20 + 2 * weight;
  if (balance != LeaderBalance::congestion) {
    return !state.has_busy_network(target) && !state.is_avoided(target) &&
           is_imbalanced(source_weight, target_weight, weight);
  }
  // Links differ, and so do the channels' audiences. A merger with a free link may therefore get more than
  // the source keeps, but not so much that a routine move would return it.
  if (!state.had_busy_network(target))
    return !is_imbalanced(target_weight + weight, source_weight - weight, weight) &&
           (target_weight + 2 * weight <= source_weight || !provokes_return(state, source, weight));
  return target_weight + 2 * weight <= source_weight &&
         state.get_status(target).load.network_delay <= state.get_status(source).load.network_delay;
}

}  // namespace

bool is_standby(const ClusterState& state, const ChannelEntry& channel, NodeId merger) {
  return channel.config && count_payload_copies(*channel.config) < replication_factor &&
         contains_node(state.get_status(channel.id).backfilling_voters, merger);
}

NodeId choose_next_leader(const ClusterState& state, const ChannelEntry& channel, LeaderBalance balance,
                          const std::function<bool(NodeId)>& is_allowed) {
  const ChannelStatus& status = state.get_status(channel.id);
  const NodeId source = channel.replicas.front();
  // A new coordinator starts with a placement_time of zero.
  const bool is_recent =
      status.placement_time != Instant() && state.now() - status.placement_time < min_placement_age;
  if (channel.state != ChannelState::live || status.leader != source || !state.is_available(source) ||
      is_recent)
    return NodeId::none;
  const int64_t weight = status.demand.weight;
  const auto get_rank = [&](NodeId merger) {
    return std::tuple(state.had_busy_network(merger), state.is_avoided(merger),
                      is_standby(state, channel, merger), state.get_status(merger).usage.leader_weight);
  };
  NodeId best = NodeId::none;
  for (const NodeId merger : std::span(channel.replicas).subspan(1)) {
    if (is_allowed(merger) && can_lead(state, channel, merger) &&
        is_improvement(state, source, merger, weight, balance) &&
        (best == NodeId::none || get_rank(merger) < get_rank(best)))
      best = merger;
  }
  return best;
}

}  // namespace tracksplit
