#include "channel/replication/leadership.h"

#include "channel/replication/cut_off_mask.h"
#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

/// Gives the coordinator time to adopt a newly elected leader as the preferred one, which saves a transfer.
constexpr Duration min_leadership_duration = 10 * control_timing.heartbeat_interval;

TermStartRecord make_term_start(NodeId leader, const ChannelConfig& config) {
  TermStartRecord record{leader};
  for (size_t index = 0; index < config.outputs.size(); ++index) {
    if (config.outputs[index].waits_for_captions)
      record.caption_waiting_outputs.push_back(static_cast<uint8_t>(index));
  }
  return record;
}

}  // namespace

bool lacks_second_disk(const ReplicaEnvironment& environment, const Membership& membership,
                       const Placement& placement) {
  return environment.is_sole_voter(membership) && std::ranges::none_of(placement.replicas, [&](NodeId node) {
           return node != environment.self && environment.is_up(node);
         });
}

Leadership::Leadership(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement)
    : environment_(environment),
      log_(log),
      placement_(placement),
      replicator_(environment, log, placement),
      start_time_(environment.now) {
  log.append({log.get_state().term, make_term_start(environment.self, log.get_config())});
}

size_t Leadership::count_complete_voters() const {
  return std::ranges::count_if(log_.get_membership().voters, [&](NodeId node) {
    return node == environment_.self ? !log_.is_history_pending() : replicator_.is_complete(node);
  });
}

std::vector<NodeId> Leadership::list_backfilling_voters() const {
  std::vector<NodeId> voters;
  std::ranges::copy_if(log_.get_membership().voters, std::back_inserter(voters), [&](NodeId node) {
    return replicator_.is_caught_up(node) && !replicator_.has_all_entries(node);
  });
  return voters;
}

std::vector<NodeId> Leadership::list_commit_partners() const {
  const Membership& membership = log_.get_membership();
  std::vector<NodeId> partners = membership.voters;
  std::erase_if(partners, [&](NodeId partner) {
    return partner == environment_.self || !environment_.is_quorum(membership, [&](NodeId node) {
      return node == environment_.self || node == partner;
    });
  });
  return partners;
}

NodeId Leadership::find_lagging_voter() const {
  NodeId lagging = NodeId::none;
  for (const NodeId node : log_.get_membership().voters) {
    if (node == environment_.self || (replicator_.is_caught_up(node) && environment_.is_responsive(node)))
      continue;
    if (std::exchange(lagging, node) != NodeId::none) return NodeId::none;
  }
  return lagging != NodeId::none ? lagging : find_obstructing_voter();
}

NodeId Leadership::find_obstructing_voter() const {
  if (environment_.cut_off_mask == 0) return NodeId::none;
  NodeId obstructing = NodeId::none;
  for (const NodeId node : log_.get_membership().voters) {
    if (node == environment_.self) continue;
    // A lack that a follower shares is probably a failure of that role, which no other merger would escape.
    if ((replicator_.get_cut_off_mask(node) & ~environment_.cut_off_mask) == 0) return NodeId::none;
    obstructing = node;
  }
  return obstructing;
}

void Leadership::request_batched_commit() {
  constexpr Duration max_delay = ReplicationTiming::max_commit_delay;
  // On an idle channel, no other commit is likely to follow.
  const bool is_idle = environment_.now - last_write_time_ > max_delay;
  if (commit_deadline_ == Instant::max()) commit_deadline_ = environment_.now + (is_idle ? 0us : max_delay);
}

void Leadership::flush() {
  if (environment_.now >= commit_deadline_) {
    commit_deadline_ = Instant::max();
    // The leader does not wait for its own write, so that all disks sync in parallel.
    replicator_.send_new_entries();
    log_.write_new_entries();
    last_write_time_ = environment_.now;
  }
  log_.advance_commit_index(compute_commit_index(log_.get_synced_index()));
  replicator_.check_holders();
}

LogIndex Leadership::compute_commit_index(LogIndex own_synced_index) const {
  const auto get_synced_index = [&](NodeId node) {
    return node == environment_.self ? own_synced_index : replicator_.get_synced_index(node);
  };
  const Membership& membership = log_.get_membership();
  LogIndex index = compute_quorum_index(membership, get_synced_index,
                                        [this](NodeId node) { return environment_.is_lost(node); });
  // One voter, which need not be this leader, can be a quorum, but every commit needs two disks.
  index = std::min(index, replicator_.compute_two_disk_index(own_synced_index));
  // An entry of an earlier term can be overwritten even after a majority holds it.
  const bool is_committed =
      index > log_.get_commit_index() && log_.get_entry_term(index) == log_.get_state().term;
  return is_committed ? index : log_.get_commit_index();
}

bool Leadership::handle_tick() {
  const Instant now = environment_.now;
  const auto is_reachable = [&](NodeId node) {
    if (node == environment_.self) return true;
    const PeerState peer = environment_.get_peer_state(node);
    return peer.is_up && peer.can_reply;
  };
  const Membership& membership = log_.get_membership();
  if (environment_.is_quorum(membership, is_reachable) &&
      !lacks_second_disk(environment_, membership, placement_))
    last_quorum_time_ = now;
  if (!environment_.is_store_congested) last_uncongested_time_ = now;
  if (now - last_quorum_time_ > environment_.timing.get_stall_timeout()) return false;

  replicator_.handle_tick();
  // One membership change at a time, and none before a quorum holds an entry of this term. A sole voter
  // cannot wait for the commit, which needs the learner that the change adds.
  const LogIndex quorum_index =
      environment_.is_sole_voter(membership) ? log_.get_synced_index() : log_.get_commit_index();
  const bool is_settled = log_.get_entry_term(quorum_index) == log_.get_state().term &&
                          log_.get_outline().get_membership_index() <= quorum_index;
  if (!is_settled || try_change_membership()) return true;

  const NodeId successor = choose_successor();
  if (successor == NodeId::none) return true;
  replicator_.send_new_entries();
  environment_.send(successor, TakeLeadership{log_.get_channel(), log_.get_state().term});
  return false;
}

bool Leadership::try_change_membership() {
  if (is_placement_reached(log_.get_membership(), placement_)) return false;
  auto next = plan_membership_change(log_.get_membership(), placement_, environment_.self,
                                     [&](NodeId node) { return replicator_.is_caught_up(node); });
  if (!next) return false;
  log_.append({log_.get_state().term, std::move(*next)});
  request_commit();
  replicator_.update_followers();
  return true;
}

bool Leadership::can_relieve_network(NodeId successor) const {
  const WorkBudget& budget = environment_.work_budget;
  // The successor needs this node's vote and disk, as each commit does already.
  if (!budget.has_timely_loop_and_disk()) return false;
  // A full link makes the followers lag, but TakeLeadership queues behind the entries that they lack.
  if (budget.is_network_near_limit()) return replicator_.can_lead_after_queued_entries(successor);
  const auto is_down = [this](NodeId node) { return node != environment_.self && !environment_.is_up(node); };
  return replicator_.can_take_leadership(successor) &&
         std::ranges::any_of(log_.get_membership().voters, is_down);
}

NodeId Leadership::choose_successor() const {
  const Membership& membership = log_.get_membership();
  const bool is_placement_current =
      placement_.version >= membership.placement_version && !placement_.replicas.empty();
  // A handover waits until the other caught-up voters form a quorum. Otherwise the successor would depend on
  // this disk or a lagging one, first for a vote and then for each commit.
  const auto has_quorum_without_self = [&] {
    return environment_.is_quorum(membership, [&](NodeId node) { return replicator_.is_caught_up(node); });
  };
  // A leader that is cut off delivers nothing, but its vote and its disk serve a successor that reaches more.
  if (environment_.cut_off_mask != 0) {
    for (const NodeId node : merge_nodes(placement_.replicas, membership.voters)) {
      if (replicator_.can_take_leadership(node) &&
          replicator_.get_cut_off_mask(node) != environment_.cut_off_mask)
        return node;
    }
  }
  // Fallback is better than no output. Such a successor never returns the leadership to a blocked merger.
  if (blocks_output(environment_.cut_off_mask)) {
    for (const NodeId node : merge_nodes(placement_.replicas, membership.voters)) {
      if (replicator_.is_ready_to_lead(node) && !blocks_output(replicator_.get_cut_off_mask(node)))
        return node;
    }
  }
  // A leader whose store stays congested admits nothing.
  const bool is_blocking_channel =
      environment_.now - last_uncongested_time_ > environment_.timing.get_slow_retry_delay() &&
      has_quorum_without_self();
  const bool must_leave =
      environment_.is_draining || is_blocking_channel || !contains_node(membership.voters, environment_.self);
  if (must_leave || (is_placement_current && !contains_node(placement_.replicas, environment_.self))) {
    for (const NodeId node :
         must_leave ? merge_nodes(placement_.replicas, membership.voters) : placement_.replicas) {
      if (replicator_.can_take_leadership(node)) return node;
    }
  } else if (is_placement_current && environment_.now - start_time_ >= min_leadership_duration &&
             ((replicator_.can_take_leadership(placement_.replicas.front()) && has_quorum_without_self()) ||
              can_relieve_network(placement_.replicas.front()))) {
    return placement_.replicas.front();
  }
  return NodeId::none;
}

}  // namespace tracksplit
