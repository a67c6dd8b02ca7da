#include "replication/quorum.h"
#include "replication/replica.h"

namespace tracksplit {
namespace {

/// The followers notice a failure a few milliseconds apart, so the first pre-votes are repeated quickly.
constexpr Duration fast_retry_delay = 20ms;
constexpr Duration slow_retry_delay = 150ms;
constexpr Duration fast_retry_period = 500ms;
/// Covers the two disk syncs of an election. It grows while elections fail, so that slow disks can finish
/// one.
constexpr Duration min_election_timeout = 200ms;
constexpr Duration max_election_timeout = 4s;

/// Orders two equally current candidates, differently for each channel so that leaders spread out.
uint64_t compute_rank(ChannelId channel, NodeId node) {
  const uint64_t mixed = (to_integer(channel) * 0x9E3779B97F4A7C15U) ^ to_integer(node);
  return (mixed ^ (mixed >> 32U)) * 0xD6E8FEB86659FD93U;
}

Duration compute_election_timeout(Duration leaderless_time) {
  return std::clamp(leaderless_time / 2, min_election_timeout, max_election_timeout);
}

}  // namespace

bool Replica::can_campaign() const {
  return !is_recovering() && is_voter(log_.get_membership(), context_.self);
}

void Replica::delay_campaign(Duration min_delay) {
  const Duration jitter(context_.runtime.generate_random() %
                        static_cast<uint64_t>(min_delay.count() / 2 + 1));
  campaign_time_ = context_.runtime.get_observed_time() + min_delay + jitter;
}

void Replica::start_campaign(ReplicaRole role) {
  const bool is_pre_vote = role == ReplicaRole::pre_candidate;
  const Duration leaderless_time = context_.runtime.get_observed_time() - leader_change_time_;
  const Term term = get_term() + 1;
  role_ = role;
  votes_.clear();
  if (is_pre_vote) {
    delay_campaign(leaderless_time < fast_retry_period ? fast_retry_delay : slow_retry_delay);
  } else {
    unsent_vote_ = NodeId::none;
    log_.set_term(term, context_.self);
    delay_campaign(compute_election_timeout(leaderless_time));
  }
  for (const NodeId voter : list_voters(log_.get_membership())) {
    if (voter == context_.self) continue;
    context_.peers.send(voter, VoteRequest{log_.get_channel(), term, is_pre_vote, log_.get_last_entry()});
  }
  count_votes();
}

void Replica::count_votes() {
  const bool has_own_vote = role_ == ReplicaRole::pre_candidate || log_.is_state_synced();
  const auto has_voted = [&](NodeId node) {
    return node == context_.self ? has_own_vote : contains_node(votes_, node);
  };
  if (!is_quorum(log_.get_membership(), has_voted)) return;
  if (role_ == ReplicaRole::pre_candidate) {
    start_campaign(ReplicaRole::candidate);
  } else {
    become_leader();
  }
}

// A voter that the latest entries demote cannot campaign, yet a candidate that lacks them may need its vote.
// That candidate has the joint membership, so it also needs a majority of the new voters, and they hold
// whatever was committed since.
bool Replica::is_candidate_current(const VoteRequest& request) const {
  if (request.last_entry >= log_.get_last_entry()) return true;
  const LogIndex index = log_.get_outline().get_membership_index();
  const bool is_demoted = index > log_.get_base_index() && !is_voter(log_.get_membership(), context_.self) &&
                          is_voter(log_.get_outline().get_membership_at(index - 1), context_.self);
  return is_demoted && request.last_entry >= log_.get_outline().get_commit_before_membership();
}

bool Replica::should_grant_pre_vote(NodeId peer, const VoteRequest& request) const {
  if (has_live_leader() || request.term <= get_term() || !is_candidate_current(request)) return false;
  // Two followers that campaign together would split the vote, so at first the lower-ranked one yields.
  const bool is_tie = role_ != ReplicaRole::follower && request.last_entry == log_.get_last_entry() &&
                      context_.runtime.get_observed_time() - leader_change_time_ < fast_retry_period;
  return !is_tie || compute_rank(log_.get_channel(), peer) > compute_rank(log_.get_channel(), context_.self);
}

void Replica::handle(NodeId peer, const VoteRequest& message) {
  if (is_recovering()) return;
  const auto yield_to_peer = [&] {
    role_ = ReplicaRole::follower;
    delay_campaign(compute_election_timeout(context_.runtime.get_observed_time() - leader_change_time_));
  };

  if (message.is_pre_vote) {
    // A leader does not campaign, so this one has resigned or restarted.
    if (peer == leader_) become_follower(0us);
    if (should_grant_pre_vote(peer, message)) {
      yield_to_peer();
      return context_.peers.send(peer, VoteReply{log_.get_channel(), message.term, true, true});
    }
  } else {
    observe_term(message.term);
    const NodeId voted_for = log_.get_state().voted_for;
    if (message.term == get_term() && (voted_for == NodeId::none || voted_for == peer) &&
        is_candidate_current(message)) {
      log_.set_term(get_term(), peer);
      unsent_vote_ = peer;
      return yield_to_peer();
    }
  }
  context_.peers.send(peer, VoteReply{log_.get_channel(), get_term(), message.is_pre_vote, false});
}

void Replica::handle(NodeId peer, const VoteReply& message) {
  if (is_recovering()) return;
  if (!message.is_granted) return observe_term(message.term);
  const bool is_expected = message.is_pre_vote
                               ? role_ == ReplicaRole::pre_candidate && message.term == get_term() + 1
                               : role_ == ReplicaRole::candidate && message.term == get_term();
  if (!is_expected) return;
  votes_.push_back(peer);
  count_votes();
}

void Replica::handle(NodeId peer, const TakeLeadership& message) {
  if (message.term != get_term() || peer != leader_ || !can_campaign()) return;
  become_follower(0us);
  start_campaign(ReplicaRole::candidate);
}

}  // namespace tracksplit
