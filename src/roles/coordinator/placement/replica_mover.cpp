#include "roles/coordinator/placement/replica_mover.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/holders.h"
#include "base/core/payload_copies.h"
#include "base/core/timing.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/merger_bandwidth.h"
#include "roles/coordinator/placement/connectivity.h"
#include "roles/coordinator/placement/entry_edges.h"
#include "roles/coordinator/placement/leader_balance.h"

namespace tracksplit {
namespace {

constexpr Duration evacuation_interval = control_timing.heartbeat_interval * 3 / 4;
/// Per draining merger and evacuation interval.
constexpr int max_leader_move_count = 32;
/// A former member keeps its copy until this many voters hold the history.
constexpr size_t min_history_copy_count = 2;
constexpr Duration handover_timeout = control_timing.close_timeout;
/// An unsettled placement that is this old no longer blocks the repair of another member.
constexpr Duration settle_timeout = 6 * handover_timeout;

/// Rebalancing involves only mergers and placements that have been stable for this long.
constexpr Duration stability_delay = 2 * handover_timeout;
constexpr Duration rebalance_interval = 2 * load_report_interval;
/// In each interval, a merger hands over or takes one leadership, and one more for each this many.
constexpr int64_t leaders_per_move = 24;
/// A replica moves to a merger that is lighter by this share.
constexpr int64_t replica_imbalance_percent = 25;
/// A merger that still fetches this many histories is not balanced, so that repairs keep the disks.
constexpr int64_t max_incomplete_count = 4;
/// Per interval. In a larger cluster, the channels take turns in rebalancing.
constexpr size_t max_rebalanced_channel_count = 2000;

/// Between two copies of a log that one leader of few channels sends to standbys. Their heads, of about 2 s
/// each, then add about one channel to its traffic.
constexpr Duration copy_interval = 2s;
/// A disk that stalls for less keeps its replicas, if their other voters can commit without it.
constexpr Duration min_disk_stall_time = 5 * load_report_interval;

bool has_standby(const ChannelEntry& channel) {
  return channel.replicas.size() == replication_factor &&
         count_payload_copies(*channel.config) < replication_factor;
}

bool is_movable(const ChannelEntry& channel) {
  return channel.state != ChannelState::starting && channel.config && !channel.is_log_lost &&
         !is_takeover_pending(channel);
}

/// Weighs what `merger` has in common with the replicas of `channel` apart from `source`. A shared machine
/// outweighs any zone.
size_t count_conflicts(const ClusterState& state, const ChannelEntry& channel, NodeId source,
                       const NodeEntry& merger) {
  return (shares_machine(state, channel.replicas, source, merger) ? replication_factor : 0) +
         count_members_in_zone(state, channel.replicas, source, merger.zone);
}

}  // namespace

void ReplicaMover::handle_report(NodeId leader, const ChannelReport& report) {
  const ChannelEntry& channel = *state_.get_view().find_channel(report.channel);
  unsettled_ids_.insert(channel.id);
  if (channel.state == ChannelState::starting || is_takeover_pending(channel)) return;
  ChannelStatus& status = state_.get_status(channel.id);
  status.settled_placement_version = report.settled_placement_version;
  status.are_voters_settled |= report.settled_placement_version == channel.placement_version;
  status.complete_voter_count = report.complete_voter_count;
  status.backfilling_voters = report.backfilling_voters;
  if (std::exchange(status.lagging_voter, report.lagging_voter) != report.lagging_voter)
    status.lagging_since = state_.now();
  if (!channel.retiring.empty() && !is_changing_member(channel) &&
      report.complete_voter_count >= min_history_copy_count) {
    state_.set_placement(channel.id, channel.replicas, {});
  }
  if (leader == channel.replicas.front()) status.handover_deadline = {};
  adopt_leader(channel);
}

void ReplicaMover::plan_moves(float late_share, bool is_link_state_known) {
  if (state_.now() < next_evacuation_time_) return;
  next_evacuation_time_ = state_.now() + evacuation_interval;
  is_link_state_known_ = is_link_state_known;
  const ChannelList channels = list_irregular_channels();
  budget_.update(late_share, is_link_state_known, channels);
  incoming_counts_.clear();
  for (const ChannelEntry& channel : channels) {
    // A channel without a running leader copies nothing.
    if (is_changing_member(channel) && is_running(state_.get_status(channel.id).leader))
      ++incoming_counts_[channel.replicas.back()];
  }
  MoveCounts move_counts;
  for (const ChannelEntry& channel : channels) {
    if (!is_movable(channel)) continue;
    adopt_leader(channel);
    evacuate_leader(channel, move_counts);
    channel.replicas.size() < replication_factor ? add_replica(channel) : evacuate_replica(channel);
    budget_.is_in_outage() ? demote_failed_follower(channel) : leave_avoided_mergers(channel, move_counts);
  }
  const std::vector<NodeId> stable_mergers = update_stable_mergers();
  if (state_.now() < next_rebalance_time_) return;
  next_rebalance_time_ = state_.now() + rebalance_interval;
  const ChannelList candidates = list_rebalanced_channels();
  rebalance_leaders(candidates);
  if (budget_.allows_rebalancing()) rebalance_replicas(stable_mergers, channels, candidates);
  update_entry_edges(candidates);
}

ChannelList ReplicaMover::list_irregular_channels() {
  std::erase_if(unsettled_ids_, [this](ChannelId id) {
    const ChannelEntry* channel = state_.get_view().find_channel(id);
    if (channel == nullptr) return true;
    const ChannelStatus& status = state_.get_status(id);
    return status.leader == channel->replicas.front() && status.lagging_voter == NodeId::none &&
           status.complete_voter_count == replication_factor &&
           status.settled_placement_version == channel->placement_version;
  });
  std::vector<ChannelId> ids(unsettled_ids_.begin(), unsettled_ids_.end());
  std::ranges::copy(state_.get_index().get_changing_ids(), std::back_inserter(ids));
  return state_.get_index().list_by_merger(
      [this](NodeId merger) { return !state_.is_eligible(merger) || state_.is_avoided(merger); },
      std::move(ids));
}

ChannelList ReplicaMover::list_rebalanced_channels() {
  return state_.get_index().list_by_merger(
      [this](NodeId merger) { return state_.is_available(merger) && state_.has_busy_network(merger); },
      rotation_.take_ids(state_.get_view(), max_rebalanced_channel_count));
}

bool ReplicaMover::has_failed(NodeId merger) const {
  const NodeState node_state = state_.get_node_state(merger);
  if (node_state == NodeState::lost) return true;
  const NodeStatus& status = state_.get_status(merger);
  if (status.is_connected || (node_state == NodeState::up && !is_link_state_known_)) return false;
  return state_.now() >= status.repair_time;
}

bool ReplicaMover::is_leaving_for_good(NodeId merger) const {
  const NodeState node_state = state_.get_node_state(merger);
  return node_state == NodeState::lost || node_state == NodeState::draining;
}

bool ReplicaMover::is_evacuating(NodeId merger) const {
  return is_running(merger) && !state_.is_eligible(merger);
}

bool ReplicaMover::has_brief_disk_stall(const ChannelEntry& channel, NodeId merger) const {
  const NodeStatus& status = state_.get_status(merger);
  return state_.is_available(merger) && state_.has_slow_disk(merger) && !lacks_throughput(status.load) &&
         !status.load.disk.is_congested && !status.load.disk.is_full &&
         status.slow_sync_time - status.first_slow_sync_time < min_disk_stall_time &&
         std::ranges::all_of(channel.replicas, [&](NodeId other) {
           return other == merger || (state_.is_eligible(other) && !state_.has_slow_disk(other));
         });
}

Duration ReplicaMover::get_lag_timeout(NodeId leader, NodeId voter) const {
  // It exceeds that of a silent merger, because load also makes a voter lag.
  const Duration timeout = state_.get_policy().repair_delay * 3 / 2;
  // A replacement would need the same head from the same leader.
  const bool awaits_head = state_.had_busy_network(leader) ||
                           (budget_.is_in_outage() && state_.get_status(voter).is_connected &&
                            state_.now() - state_.get_status(voter).connect_time < settle_timeout);
  return awaits_head ? std::max(timeout, 2 * settle_timeout) : timeout;
}

bool ReplicaMover::is_changing_member(const ChannelEntry& channel) const {
  return !channel.retiring.empty() &&
         state_.get_status(channel.id).settled_placement_version != channel.placement_version;
}

bool ReplicaMover::is_running(NodeId merger) const {
  return state_.get_node_state(merger) != NodeState::lost && state_.get_status(merger).is_connected;
}

int64_t ReplicaMover::count_running_holders(const ChannelEntry& channel) const {
  const auto is_merger_running = [this](NodeId merger) { return is_running(merger); };
  return std::ranges::count_if(channel.replicas, is_merger_running) +
         std::ranges::count_if(channel.retiring, is_merger_running);
}

void ReplicaMover::adopt_leader(const ChannelEntry& channel) {
  // The replicas elected this leader after a failure. Moving it again would cost a second gap.
  const ChannelStatus& status = state_.get_status(channel.id);
  if (status.leader == channel.replicas.front() || !contains_node(channel.replicas, status.leader)) return;
  const bool is_handover_pending =
      state_.now() < status.handover_deadline && is_running(channel.replicas.front());
  if (!is_handover_pending && state_.is_eligible(status.leader)) set_preferred_leader(channel, status.leader);
}

void ReplicaMover::evacuate_leader(const ChannelEntry& channel, MoveCounts& move_counts) {
  const NodeId preferred = channel.replicas.front();
  // An evacuating leader must also stop waiting for a successor that has failed.
  const NodeId source = is_running(preferred) ? preferred : state_.get_status(channel.id).leader;
  if (!is_evacuating(source) || !(is_leaving_for_good(source) || budget_.allows_relief())) return;
  const NodeId successor = find_least_leading_follower(channel);
  if (successor == NodeId::none) return;
  // In a stall of all disks, the merger that reports last is still eligible. Its handovers would take effect
  // when the disks resume, and cost the time that the mergers need to catch up.
  const auto get_sync_delay = [this](NodeId merger) {
    return state_.get_status(merger).load.disk.sync_delay;
  };
  if (!is_leaving_for_good(source) && state_.has_slow_disk(successor) &&
      get_sync_delay(successor) + 2 * load_report_interval >= get_sync_delay(source))
    return;
  if (move_counts[preferred]++ < max_leader_move_count) move_leader(channel, successor);
}

void ReplicaMover::add_replica(const ChannelEntry& channel) {
  // The change needs both voters.
  if (!std::ranges::all_of(channel.replicas, [this](NodeId merger) { return is_running(merger); })) return;
  const NodeId target = choose_replacement(state_, channel, NodeId::none, incoming_counts_);
  if (target != NodeId::none) move_replica(channel, NodeId::none, target);
}

void ReplicaMover::evacuate_replica(const ChannelEntry& channel) {
  const ChannelStatus& status = state_.get_status(channel.id);
  // A merger may reach the coordinator, and yet not the leader or its own disk. A new coordinator first
  // learns whether many mergers have failed with its predecessor.
  const auto is_inactive = [&](NodeId merger) {
    return has_failed(merger) ||
           (merger == status.lagging_voter && is_link_state_known_ && is_running(status.leader) &&
            state_.now() - status.lagging_since >= get_lag_timeout(status.leader, merger));
  };
  // A backfill can make a merger temporarily ineligible. Its replacement would start the same backfill again,
  // so a voter that keeps up with the leader stays until it has the history.
  const auto may_leave = [&](NodeId merger) {
    return merger != status.leader && is_evacuating(merger) && !has_brief_disk_stall(channel, merger) &&
           !(state_.is_available(merger) && state_.get_status(merger).signal.get_disk().was_recently_high() &&
             status.complete_voter_count < replication_factor &&
             contains_node(status.backfilling_voters, merger));
  };
  // A learner that the leader cannot reach would never catch up.
  const bool is_target_unreachable = status.settled_placement_version != channel.placement_version &&
                                     status.leader != channel.replicas.back() &&
                                     has_broken_link(state_, channel.replicas.back(), {&status.leader, 1});
  // An inactive member is replaced before an evacuating one, which still votes.
  auto member = std::ranges::find_if(channel.replicas, is_inactive);
  if (member == channel.replicas.end()) {
    member = std::find_if(channel.replicas.begin() + 1, channel.replicas.end(), may_leave);
  }
  if (member == channel.replicas.end() && !is_target_unreachable) return;
  const NodeId leaving =
      is_target_unreachable || has_failed(channel.replicas.back()) ? channel.replicas.back() : *member;

  // Without a quorum no change can commit, and the members that return must find their placement unchanged.
  if (count_running_holders(channel) < 2) return;
  const bool is_failed_target =
      is_target_unreachable || (leaving == channel.replicas.back() && !is_running(leaving));
  if (is_changing_member(channel) && !is_failed_target &&
      state_.now() - status.placement_time < settle_timeout)
    return;

  const bool is_limited = budget_.is_in_outage() && !is_leaving_for_good(leaving);
  // With one replica away, the channel can leave an overloaded merger only through a new one.
  const bool needs_relief = std::ranges::any_of(channel.replicas, [this](NodeId merger) {
    return is_running(merger) && (state_.get_status(merger).load.has_cutoff ||
                                  (is_evacuating(merger) && state_.is_overloaded(merger)));
  });
  const bool has_busy_leader = is_running(status.leader) && state_.had_busy_network(status.leader);
  if (is_limited && !(needs_relief ? budget_.allows_relief() : budget_.allows_repair() && !has_busy_leader))
    return;
  const NodeId target = choose_replacement(state_, channel, leaving, incoming_counts_);
  if (is_limited &&
      (target == NodeId::none || incoming_counts_.contains(target) || state_.had_busy_network(target))) {
    // The search counts too, so that a pass does not repeat it for every channel.
    return budget_.count_leader_move();
  }
  if (target != NodeId::none) move_replica(channel, leaving, target);
}

void ReplicaMover::leave_avoided_mergers(const ChannelEntry& channel, MoveCounts& move_counts) {
  const ChannelStatus& status = state_.get_status(channel.id);
  const NodeId leader = channel.replicas.front();
  // A CPU quota pauses a merger too, but a move then takes time that its channels lack; see evacuation.h.
  if (channel.state != ChannelState::live || status.leader != leader ||
      lacks_throughput(state_.get_status(leader).load))
    return;
  if (state_.is_avoided(leader)) {
    const NodeId successor = find_least_leading_follower(channel);
    if (successor != NodeId::none && !state_.is_avoided(successor) && !state_.had_busy_network(successor)) {
      // Handovers in one batch would wait for each other at the successors.
      if (move_counts[leader]++ <= state_.get_status(leader).usage.leader_count / 8)
        move_leader(channel, successor);
      return;
    }
  }
  if (count_avoided_members(state_, channel.replicas) < 2 || !channel.retiring.empty() ||
      status.complete_voter_count < replication_factor || state_.had_busy_network(leader))
    return;
  const NodeId leaving = std::ranges::max(std::span(channel.replicas).subspan(1), {}, [this](NodeId merger) {
    return state_.get_status(merger).stutter.get_share();
  });
  const NodeId target = choose_replacement(state_, channel, leaving, incoming_counts_);
  if (target == NodeId::none || state_.is_avoided(target) || incoming_counts_.contains(target) ||
      state_.had_busy_network(target))
    return;
  const DirectoryView& view = state_.get_view();
  if (count_conflicts(state_, channel, leaving, *view.find_node(target)) <=
      count_conflicts(state_, channel, leaving, *view.find_node(leaving)))
    move_replica(channel, leaving, target);
}

std::vector<NodeId> ReplicaMover::update_stable_mergers() {
  const auto is_fit = [this](NodeId merger) {
    return state_.is_eligible(merger) && !is_poorly_connected(state_, merger) &&
           !state_.has_busy_network(merger);
  };
  std::erase_if(eligible_since_, [&](const auto& item) { return !is_fit(item.first); });
  std::vector<NodeId> mergers;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role != Role::merger || !is_fit(id)) continue;
    if (state_.now() - eligible_since_.try_emplace(id, state_.now()).first->second >= stability_delay)
      mergers.push_back(id);
  }
  return mergers;
}

bool ReplicaMover::is_balanceable(const ChannelEntry& channel) const {
  return channel.state == ChannelState::live && channel.config && channel.retiring.empty() &&
         state_.get_status(channel.id).complete_voter_count == replication_factor &&
         state_.get_status(channel.id).leader == channel.replicas.front() &&
         state_.now() - state_.get_status(channel.id).placement_time >= stability_delay &&
         std::ranges::all_of(channel.replicas, [this](NodeId merger) {
           const auto found = eligible_since_.find(merger);
           return found != eligible_since_.end() && state_.now() - found->second >= stability_delay;
         });
}

NodeId ReplicaMover::choose_leader_move(const ChannelEntry& channel, bool has_source_budget,
                                        const std::function<bool(NodeId)>& is_allowed) const {
  using enum LeaderBalance;
  const NodeId source = channel.replicas.front();
  // Its round trips are long too, but only an evacuation checks that the target has capacity.
  if (lacks_throughput(state_.get_status(source).load)) return NodeId::none;
  // Only a move because of congestion must wait for its effect on the source.
  NodeId target =
      budget_.is_in_outage() ? choose_next_leader(state_, channel, outage, is_allowed) : NodeId::none;
  if (target != NodeId::none || !has_source_budget) return target;
  if (state_.has_busy_network(source)) return choose_next_leader(state_, channel, congestion, is_allowed);
  if (!budget_.allows_rebalancing()) return NodeId::none;
  if (!is_in_home_zone(state_, channel, source) && channel.retiring.empty() &&
      state_.get_status(channel.id).complete_voter_count == replication_factor) {
    target = choose_next_leader(state_, channel, home_zone, [&](NodeId merger) {
      return is_in_home_zone(state_, channel, merger) && !is_standby(state_, channel, merger) &&
             is_allowed(merger);
    });
  }
  return target == NodeId::none && is_balanceable(channel)
             ? choose_next_leader(state_, channel, routine, is_allowed)
             : target;
}

void ReplicaMover::demote_failed_follower(const ChannelEntry& channel) {
  if (has_standby(channel) && channel.retiring.empty() && has_failed(channel.replicas[1]) &&
      is_running(channel.replicas[0]) && is_running(channel.replicas[2])) {
    // Nothing moves, so a handover need not wait.
    const Instant placement_time = state_.get_status(channel.id).placement_time;
    swap_followers(channel);
    state_.get_status(channel.id).placement_time = placement_time;
  }
}

bool ReplicaMover::may_start_copy(NodeId source, NodeId target) const {
  return std::ranges::all_of(std::array{source, target}, [this](NodeId merger) {
    const auto found = next_copy_times_.find(merger);
    return found == next_copy_times_.end() || state_.now() >= found->second;
  });
}

void ReplicaMover::record_copy(NodeId source, NodeId target) {
  std::erase_if(next_copy_times_, [this](const auto& item) { return state_.now() >= item.second; });
  const int64_t copy_count = 1 + state_.get_status(source).usage.leader_count / leaders_per_move;
  next_copy_times_[source] =
      state_.now() + (state_.has_busy_network(source) ? 2 : 1) * copy_interval / copy_count;
  next_copy_times_[target] = state_.now() + copy_interval / (2 * copy_count);
}

void ReplicaMover::rebalance_followers(const ChannelEntry& channel) {
  if (!has_standby(channel)) return;
  const NodeId leader = channel.replicas[0];
  const NodeId standby = channel.replicas[2];
  const int64_t source_weight = state_.get_status(channel.replicas[1]).usage.follower_weight;
  const int64_t excess = source_weight - state_.get_status(standby).usage.follower_weight;
  const DirectoryView& view = state_.get_view();
  if (excess <=
          source_weight * replica_imbalance_percent / 100 + 2 * state_.get_status(channel.id).demand.weight ||
      state_.had_busy_network(leader) || state_.is_avoided(standby) || !may_start_copy(leader, standby) ||
      count_conflicts(state_, channel, standby, *view.find_node(standby)) != 0)
    return;
  record_copy(leader, standby);
  budget_.count_replica_move();
  swap_followers(channel);
}

void ReplicaMover::swap_followers(const ChannelEntry& channel) {
  state_.set_placement(channel.id, {channel.replicas[0], channel.replicas[2], channel.replicas[1]}, {});
}

void ReplicaMover::rebalance_leaders(const ChannelList& channels) {
  MoveCounts move_counts;
  // The channels that can return to their home zone go first.
  for (const bool is_return : {true, false}) {
    for (const ChannelEntry& channel : channels) {
      if (!is_movable(channel) || is_changing_member(channel)) continue;
      const NodeId source = channel.replicas.front();
      if (is_return && (channel.entry_edges.empty() || is_in_home_zone(state_, channel, source))) continue;
      const int64_t max_count = 1 + state_.get_status(source).usage.leader_count / leaders_per_move;
      const NodeId target = choose_leader_move(channel, move_counts[source] < max_count, [&](NodeId merger) {
        return move_counts[merger] < max_count &&
               (!is_standby(state_, channel, merger) || may_start_copy(source, merger)) &&
               (!is_return || is_in_home_zone(state_, channel, merger));
      });
      if (target == NodeId::none) continue;
      ++move_counts[source];
      ++move_counts[target];
      if (is_standby(state_, channel, target)) record_copy(source, target);
      move_leader(channel, target);
    }
  }
}

void ReplicaMover::update_entry_edges(const ChannelList& channels) {
  for (const ChannelEntry& channel : channels) {
    if (!budget_.allows_rebalancing()) return;
    if (!is_movable(channel) || !is_balanceable(channel)) continue;
    std::vector<NodeId> edges = choose_entry_edges(state_, channel.id, channel.replicas, channel.entry_edges);
    if (edges == channel.entry_edges) {
      rebalance_followers(channel);
      continue;
    }
    budget_.count_leader_move();
    ChannelEntry changed = channel;
    changed.entry_edges = std::move(edges);
    state_.put_channel(std::move(changed));
  }
}

void ReplicaMover::rebalance_replicas(const std::vector<NodeId>& mergers,
                                      const ChannelList& irregular_channels, const ChannelList& candidates) {
  IncomingCounts incomplete_counts;
  for (const ChannelEntry& channel : irregular_channels) {
    if (channel.state == ChannelState::live &&
        state_.get_status(channel.id).complete_voter_count < replication_factor)
      ++incomplete_counts[channel.replicas.back()];
  }
  // The lightest merger of each zone receives at most one replica per pass.
  std::map<std::string, const NodeEntry*> targets;
  for (const NodeId merger : mergers) {
    const NodeEntry* node = state_.get_view().find_node(merger);
    const MergerUsage& usage = state_.get_status(merger).usage;
    if (node->is_avoided || incoming_counts_.contains(merger) ||
        incomplete_counts[merger] >= max_incomplete_count)
      continue;
    const NodeEntry*& lightest = targets.try_emplace(node->zone, node).first->second;
    if (usage.demand.weight < state_.get_status(lightest->id).usage.demand.weight) lightest = node;
  }
  ChannelList balanceable;
  std::ranges::copy_if(candidates, std::back_inserter(balanceable),
                       [this](const ChannelEntry& channel) { return is_balanceable(channel); });
  for (const auto& [zone, target] : targets) {
    if (!budget_.allows_rebalancing()) return;
    // Of the possible moves, prefer one that separates machines or zones, then locality, then the heaviest
    // source.
    const ChannelEntry* best_channel = nullptr;
    NodeId best_source = NodeId::none;
    std::tuple<size_t, int64_t, int64_t> best_rank;
    const MergerUsage& target_usage = state_.get_status(target->id).usage;
    for (const ChannelEntry& channel : balanceable) {
      if (contains_node(channel.replicas, target->id) || !channel.retiring.empty()) continue;
      for (const NodeId source : std::span(channel.replicas).subspan(1)) {
        const int64_t peer_count = std::ranges::count_if(channel.replicas, [&](NodeId member) {
          return member != source && target_usage.replica_peers.contains(member);
        });
        const std::tuple rank(count_conflicts(state_, channel, source, *state_.get_view().find_node(source)),
                              peer_count, state_.get_status(source).usage.demand.weight);
        if ((best_channel == nullptr || rank > best_rank) && should_move(channel, source, *target)) {
          std::tie(best_channel, best_source, best_rank) = std::tuple(&channel, source, rank);
        }
      }
    }
    if (best_channel != nullptr) move_replica(*best_channel, best_source, target->id);
  }
}

bool ReplicaMover::should_move(const ChannelEntry& channel, NodeId source, const NodeEntry& target) const {
  if (shares_machine(state_, channel.replicas, source, target) &&
      target.machine != state_.get_view().find_node(source)->machine)
    return false;
  const size_t source_conflict_count =
      count_conflicts(state_, channel, source, *state_.get_view().find_node(source));
  const size_t target_conflict_count = count_conflicts(state_, channel, source, target);
  if (target_conflict_count > source_conflict_count) return false;
  const ReplicaDemand demand = state_.get_status(channel.id).demand;
  if (find_exhausted_resource(state_, target, demand) != nullptr) return false;
  if (find_exhausted_share(state_, target, demand) != nullptr) return false;
  if (target_conflict_count < source_conflict_count) return true;
  const int64_t source_weight = state_.get_status(source).usage.demand.weight;
  const int64_t excess = source_weight - state_.get_status(target.id).usage.demand.weight;
  return excess > source_weight * replica_imbalance_percent / 100 + 4 * demand.weight;
}

NodeId ReplicaMover::find_least_leading_follower(const ChannelEntry& channel) const {
  const auto get_rank = [&](NodeId merger) {
    const NodeStatus& status = state_.get_status(merger);
    return std::tuple(status.is_partitioned, status.was_evacuated, state_.has_slow_disk(merger),
                      state_.is_avoided(merger), is_standby(state_, channel, merger),
                      status.usage.leader_weight);
  };
  NodeId best = NodeId::none;
  for (const NodeId merger : std::span(channel.replicas).subspan(1)) {
    const bool is_catching_up = is_changing_member(channel) && merger == channel.replicas.back();
    if (is_catching_up || !state_.is_eligible(merger)) continue;
    const NodeLoad& load = state_.get_status(merger).load;
    if (lacks_throughput(load) || load.is_cut_off) continue;
    if (best == NodeId::none || get_rank(merger) < get_rank(best)) best = merger;
  }
  return best;
}

void ReplicaMover::set_preferred_leader(const ChannelEntry& channel, NodeId leader) {
  std::vector<NodeId> replicas = channel.replicas;
  const auto position = std::ranges::find(replicas, leader);
  std::rotate(replicas.begin(), position, position + 1);
  unsettled_ids_.insert(channel.id);
  state_.set_placement(channel.id, std::move(replicas), channel.retiring);
}

void ReplicaMover::move_leader(const ChannelEntry& channel, NodeId leader) {
  ++counters_.leader_move_count;
  budget_.count_leader_move();
  state_.get_status(channel.id).handover_deadline = state_.now() + handover_timeout;
  set_preferred_leader(channel, leader);
}

void ReplicaMover::move_replica(const ChannelEntry& channel, NodeId source, NodeId target) {
  spdlog::debug("moving a replica: channel={:?} source={:x} target={:x}", channel.name, to_integer(source),
                to_integer(target));
  ++counters_.replica_move_count;
  budget_.count_replica_move();
  ++incoming_counts_[target];
  std::vector<NodeId> replicas = channel.replicas;
  std::vector<NodeId> retiring = channel.retiring;
  std::erase(replicas, source);
  replicas.push_back(target);
  std::erase(retiring, target);
  if (source != NodeId::none) retiring.push_back(source);
  state_.set_placement(channel.id, std::move(replicas), std::move(retiring));
}

}  // namespace tracksplit
