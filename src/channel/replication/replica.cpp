#include "channel/replication/replica.h"

#include "base/core/check.h"
#include "channel/replication/quorum.h"

namespace tracksplit {

Replica::Replica(ReplicaEnvironment& environment, ReplicaLog& log) : environment_(environment), log_(log) {
  recovery_ = std::make_unique<Recovery>(environment, log, placement_);
}

ReplicaRole Replica::get_role() const {
  if (const auto* campaign = std::get_if<Campaign>(&state_))
    return campaign->get_kind() == Campaign::Kind::pre_vote ? ReplicaRole::pre_candidate
                                                            : ReplicaRole::candidate;
  return is_leader() ? ReplicaRole::leader : ReplicaRole::follower;
}

bool Replica::is_needed_by_leader() const {
  const auto* following = std::get_if<Following>(&state_);
  return following != nullptr && following->is_needed();
}

uint32_t Replica::get_settled_placement_version() const {
  const bool is_settled = log_.get_outline().get_membership_index() <= get_commit_index() &&
                          is_placement_reached(log_.get_membership(), placement_);
  return is_settled ? placement_.version : 0;
}

Following* Replica::find_following(NodeId leader) {
  auto* following = std::get_if<Following>(&state_);
  return following != nullptr && following->get_leader() == leader ? following : nullptr;
}

void Replica::observe_term(Term term) {
  if (term <= get_term()) return;
  const bool is_new_generation = get_generation_number(term) > get_generation_number(get_term());
  if (is_new_generation) {
    unanswered_seal_.reset();
    restart_recovery(get_generation_number(term));
  }
  // A recovering replica may have voted in this term before it restarted.
  log_.set_term(term, is_recovering() ? environment_.self : NodeId::none);
  unsent_vote_ = NodeId::none;
  overdue_election_.reset();
  become_leaderless(environment_.timing.get_slow_retry_delay());
}

void Replica::become_leaderless(Duration campaign_delay) {
  if (has_live_leader()) leader_loss_time_ = environment_.now;
  state_.emplace<Leaderless>();
  delay_campaign(campaign_delay);
}

void Replica::abandon_leader() {
  if (get_role() == ReplicaRole::candidate) overdue_election_.emplace(std::get<Campaign>(state_));
  become_leaderless(0us);
  if (can_campaign()) start_campaign(Campaign::Kind::pre_vote);
}

void Replica::append(const LogEntry& entry) {
  TRACKSPLIT_CHECK(is_leader() && entry.term == get_term());
  log_.append(entry);
  std::get<Leadership>(state_).request_batched_commit();
}

void Replica::send_append_reply(NodeId peer, AppendReply reply) {
  reply.channel = log_.get_channel();
  reply.term = get_term();
  if (!is_recovering() && !environment_.is_draining && !environment_.is_store_congested &&
      !log_.lacks_entries_before_takeover()) {
    reply.cut_off_mask = environment_.suspected_cut_off_mask;
    reply.can_lead = reply.cut_off_mask == 0;
  }
  reply.is_complete = is_complete();
  reply.is_busy = !environment_.work_budget.has_timely_loop_and_disk();
  reply.has_head = log_.get_last_index() != LogIndex{} && log_.has_head();
  environment_.send(peer, reply);
}

void Replica::handle_message(NodeId peer, Append message) {
  member_generation_ = std::max(member_generation_, get_generation_number(message.term));
  if (get_generation_number(message.term) > get_generation_number(get_term())) observe_term(message.term);
  if (message.term < get_term() || (is_recovering() && !recovery_->has_adopted_term()))
    return send_append_reply(peer, {.round = message.round, .status = AppendStatus::not_ready});
  observe_term(message.term);
  TRACKSPLIT_CHECK(!is_leader());
  overdue_election_.reset();
  refused_pre_vote_.reset();
  duty_ = message.duty;
  Following* following = find_following(peer);
  if (following == nullptr) following = &state_.emplace<Following>(environment_, log_, peer);
  // This timeout detects a leader that has resigned. A failed leader is detected sooner, through its link.
  campaign_time_ = environment_.now + environment_.timing.get_stall_timeout();
  const uint64_t truncation_count = log_.get_truncation_count();
  if (const auto refusal = following->handle_append(std::move(message))) send_append_reply(peer, *refusal);
  withdraw_trust_if_truncated(truncation_count);
  finish_recovery_if_complete();
}

void Replica::handle_message(NodeId peer, const AppendReply& message) {
  if (is_recovering()) return;
  observe_term(message.term);
  // A node that is not ready may not know the term yet.
  if (is_leader() && (message.term == get_term() || message.status == AppendStatus::not_ready))
    std::get<Leadership>(state_).get_replicator().handle_reply(peer, message);
}

void Replica::handle_message(NodeId peer, const HistoryReply& message) {
  if (backfill_ != nullptr) backfill_->handle_reply(peer, message);
  if (damage_repair_ != nullptr) damage_repair_->handle_reply(peer, message);
  if (auto* takeover = std::get_if<Takeover>(&state_)) takeover->handle_history(peer, message);
}

void Replica::handle_read(const LogRead& read, LogSuffix suffix) {
  if (read.purpose == LogRead::Purpose::recovery) {
    log_.allow_skip(suffix, log_.find_head_base());
    environment_.send(read.peer, RecoveryEntries{log_.get_channel(), read.token, get_term(),
                                                 log_.get_last_entry(), std::move(suffix)});
  } else if (is_leader()) {
    std::get<Leadership>(state_).get_replicator().handle_read(read, std::move(suffix));
  }
}

void Replica::handle_link_up(NodeId peer) {
  if (const auto query = unanswered_queries_.extract(peer)) handle_message(peer, query.mapped());
  if (auto* takeover = std::get_if<Takeover>(&state_)) takeover->handle_link_up(peer);
  send_seal_answers();
  if (is_recovering() && !is_detached() &&
      (is_voter(log_.get_membership(), peer) || contains_node(placement_.replicas, peer)))
    recovery_->repeat_query(peer);
}

void Replica::handle_link_down(NodeId peer) {
  if (find_following(peer) == nullptr) return;
  abandon_leader();
  reconsider_pre_vote();
}

bool Replica::handle_suspicion_change(NodeId peer) {
  Following* following = find_following(peer);
  if (following != nullptr) following->set_leader_suspected(environment_.get_peer_state(peer).is_suspected);
  return following != nullptr;
}

void Replica::handle_tick() {
  if (environment_.is_low_on_space) log_.expire_oldest_checkpoint(environment_.now);
  log_.trim_entries(environment_.now);
  if (log_.update_damage().empty()) {
    damage_repair_.reset();
  } else {
    if (damage_repair_ == nullptr)
      damage_repair_ = std::make_unique<DamageRepair>(environment_, log_, placement_);
    damage_repair_->request_next_range();
  }
  if (auto* leadership = std::get_if<Leadership>(&state_)) {
    if (leadership->handle_tick()) return;
    // On a full link, TakeLeadership queues behind the entries. This node must not win again meanwhile.
    const bool awaits_successor = environment_.work_budget.is_network_near_limit() &&
                                  !placement_.replicas.empty() &&
                                  placement_.replicas.front() != environment_.self &&
                                  environment_.is_responsive(placement_.replicas.front());
    return become_leaderless(awaits_successor ? environment_.timing.get_stall_timeout()
                                              : environment_.timing.get_election_timeout());
  }
  if (auto* takeover = std::get_if<Takeover>(&state_))
    return run_takeover_step([&] { takeover->handle_tick(); });
  if (is_detached()) return;
  // A new term would void the vote that is being synced.
  if (environment_.now >= campaign_time_ && (log_.is_state_synced() || has_live_leader())) abandon_leader();
  if (is_recovering()) {
    recovery_->handle_tick(has_live_leader());
    adopt_recovered_term(recovery_->evaluate_answers());
  }
}

void Replica::continue_backfill() {
  if (is_leader() || is_taking_over()) duty_ = ReplicaDuty::holder;
  if (const auto* takeover = std::get_if<Takeover>(&state_);
      takeover != nullptr && takeover->is_fetching_head())
    return backfill_.reset();
  // The entries that an election needs may be spread over several logs, of which none has a head.
  const bool blocks_election =
      log_.has_standbys() && !has_live_leader() && !is_recovering() && !log_.has_head() &&
      (duty_ == ReplicaDuty::holder || get_leaderless_time() >= environment_.timing.get_reply_timeout());
  const bool needs_entries = duty_ == ReplicaDuty::holder || blocks_election ||
                             (duty_ == ReplicaDuty::head_holder && !log_.has_head());
  if (!log_.get_state().is_history_missing || is_detached() || !needs_entries) return backfill_.reset();
  if (backfill_ == nullptr) backfill_ = std::make_unique<Backfill>(environment_, log_, placement_);
  const bool has_reader = is_leader() && has_replaying_reader_;
  // A new leader with only the head lacks the cursors of the live viewers that are changing their edge.
  const bool stalls_viewers = blocks_election || (has_reader && !log_.spans_output(min_replay_duration));
  const bool is_awaited = stalls_viewers || has_reader || is_taking_over();
  if (!is_awaited && backfill_->is_deferred(duty_, is_leader())) return backfill_->release_slots();
  // On a slow link, is_copying_head() expires between two chunks of the head, and history would delay them.
  const auto* following = std::get_if<Following>(&state_);
  if (following == nullptr || !following->is_catching_up())
    backfill_->request_next_chunk(is_leader(), stalls_viewers);
}

bool Replica::flush() {
  if (auto* takeover = std::get_if<Takeover>(&state_); takeover != nullptr && takeover->is_fetching_head())
    takeover->handle_tick();
  send_seal_answers();
  continue_backfill();
  if (auto* leadership = std::get_if<Leadership>(&state_)) {
    leadership->flush();
    return backfill_ != nullptr || leadership->is_waiting_for_own_sync();
  }

  log_.write_new_entries();
  if (unsent_vote_ != NodeId::none && log_.is_state_synced()) {
    environment_.send(std::exchange(unsent_vote_, NodeId::none),
                      VoteReply{.channel = log_.get_channel(), .term = get_term(), .is_granted = true});
    if (!has_live_leader()) delay_campaign(environment_.timing.get_election_timeout(get_leaderless_time()));
  }
  if (auto* following = std::get_if<Following>(&state_)) {
    if (const auto reply = following->take_acknowledgement())
      send_append_reply(following->get_leader(), *reply);
    if (following->is_leader_suspected() && !log_.has_head()) {
      reconsider_pre_vote();
      return true;
    }
    // With unsynced entries the disk is slow, and an election after a false suspicion would stall the
    // channel.
    if (following->is_leader_suspected() && log_.get_synced_index() == log_.get_last_index() &&
        can_campaign())
      abandon_leader();
  }
  return true;
}

// Elections

bool Replica::can_campaign() const {
  const Membership& membership = log_.get_membership();
  // Without the generation's record, the membership is that of a sealed generation.
  return !is_recovering() && log_.get_generation() == get_generation_number(get_term()) && log_.has_head() &&
         is_voter(membership, environment_.self) && !lacks_second_disk(environment_, membership, placement_);
}

void Replica::delay_campaign(Duration min_delay) {
  const Duration jitter(environment_.generate_random() % static_cast<uint64_t>(min_delay.count() / 2 + 1));
  campaign_time_ = environment_.now + min_delay + jitter;
}

void Replica::start_campaign(Campaign::Kind kind) {
  const ReplicationTiming& timing = environment_.timing;
  if (kind == Campaign::Kind::election) {
    unsent_vote_ = NodeId::none;
    overdue_election_.reset();
    delay_campaign(timing.get_election_timeout(get_leaderless_time()));
  } else {
    ++environment_.pre_vote_count;
    delay_campaign(get_leaderless_time() < timing.get_reply_timeout() ? timing.get_fast_retry_delay()
                                                                      : timing.get_slow_retry_delay());
  }
  state_.emplace<Campaign>(environment_, log_, kind);
}

void Replica::count_votes() {
  const auto* campaign =
      overdue_election_ && overdue_election_->is_won() ? &*overdue_election_ : std::get_if<Campaign>(&state_);
  if (campaign == nullptr || !campaign->is_won() || !can_campaign()) return;
  if (campaign->get_kind() == Campaign::Kind::pre_vote) return start_campaign(Campaign::Kind::election);
  overdue_election_.reset();
  state_.emplace<Leadership>(environment_, log_, placement_);
}

// A standby cannot campaign, so it follows a suspected leader until another replica does.
bool Replica::trusts_leader() const {
  const auto* following = std::get_if<Following>(&state_);
  return has_live_leader() && (following == nullptr || !following->is_leader_suspected() || log_.has_head());
}

bool Replica::should_grant_pre_vote(NodeId peer, const VoteRequest& request) const {
  if (trusts_leader() || is_taking_over() || request.term <= get_term() || !log_.is_state_synced() ||
      !is_candidate_current(log_, environment_.self, request.last_entry))
    return false;
  // Two followers that campaign together would split the vote, so at first the lower-ranked one yields.
  const bool is_tie = std::holds_alternative<Campaign>(state_) &&
                      request.last_entry == log_.get_last_entry() &&
                      get_leaderless_time() < environment_.timing.get_reply_timeout();
  const auto get_rank = [&](NodeId node) {
    return std::pair(!environment_.is_avoided(node), compute_candidate_rank(log_.get_channel(), node));
  };
  return !is_tie || get_rank(peer) > get_rank(environment_.self);
}

void Replica::reconsider_pre_vote() {
  if (!refused_pre_vote_ || log_.has_head() || !log_.is_state_synced()) return;
  const auto [peer, request] = *std::exchange(refused_pre_vote_, std::nullopt);
  handle_message(peer, request);
  refused_pre_vote_.reset();
}

// The voter's log is more current, so it has every committed entry that the merge may truncate.
void Replica::merge_voter_entries(RecoveryEntries message) {
  if (has_live_leader() || get_generation_number(message.term) != log_.get_generation()) return;
  observe_term(message.term);
  // A skip would leave this log without its head.
  message.suffix.base_membership.reset();
  const EntryId last_entry = log_.get_last_entry();
  const uint64_t truncation_count = log_.get_truncation_count();
  merge_fetched_entries(environment_, log_, std::move(message));
  withdraw_trust_if_truncated(truncation_count);
  if (log_.get_last_entry() != last_entry) abandon_leader();
}

void Replica::handle_message(NodeId peer, const VoteRequest& message) {
  member_generation_ = std::max(member_generation_, get_generation_number(message.term));
  // A later generation may need the restart rule first.
  if (get_generation_number(message.term) > get_generation_number(get_term())) return;
  if (is_recovering()) return;
  const auto yield_to_peer = [&] {
    become_leaderless(environment_.timing.get_election_timeout(get_leaderless_time()));
  };
  if (message.is_pre_vote) {
    // A leader does not campaign, so `peer` has resigned or restarted.
    if (find_following(peer) != nullptr && message.term > get_term()) become_leaderless(0us);
    if (should_grant_pre_vote(peer, message)) {
      yield_to_peer();
      return environment_.send(peer, VoteReply{log_.get_channel(), message.term, true, true});
    }
    if (get_role() == ReplicaRole::pre_candidate) std::get<Campaign>(state_).repeat_request_once(peer);
    refused_pre_vote_ = {peer, message};
    // Neither replica could win: this one lacks the head, and the candidate the last entries.
    if (!trusts_leader() && !log_.has_head() && message.last_entry < log_.get_last_entry() &&
        message.last_entry >= log_.get_state().base.last_removed)
      handle_message(peer, RecoveryFetch{.channel = log_.get_channel(), .position = message.last_entry});
  } else {
    const bool is_new_term = message.term > get_term();
    observe_term(message.term);
    const NodeId voted_for = log_.get_state().voted_for;
    // A request may arrive after the first append of its term, and must not end the state Following then.
    if (message.term == get_term() && !has_live_leader() &&
        (voted_for == NodeId::none || voted_for == peer) &&
        is_candidate_current(log_, environment_.self, message.last_entry)) {
      log_.set_term(get_term(), peer);
      unsent_vote_ = peer;
      return yield_to_peer();
    }
    // This log is ahead, so the candidate may have deposed the leader without being able to win:
    //   1. Both followers suspect the leader, and this one grants the other's pre-vote.
    //   2. The leader wakes, and its next append reaches this follower before the candidate's request.
    //   3. The leader and this follower refuse their votes.
    if (is_new_term) delay_campaign(environment_.timing.get_fast_retry_delay());
  }
  environment_.send(peer, VoteReply{log_.get_channel(), get_term(), message.is_pre_vote, false});
}

void Replica::handle_message(NodeId peer, const VoteReply& message) {
  if (is_recovering()) return;
  if (!message.is_granted) return observe_term(message.term);
  if (auto* campaign = std::get_if<Campaign>(&state_)) campaign->handle_grant(peer, message);
  if (overdue_election_) overdue_election_->handle_grant(peer, message);
  count_votes();
}

void Replica::handle_message(NodeId, const TakeLeadership& message) {
  if (message.term != get_term() || !can_campaign()) return;
  become_leaderless(0us);
  start_campaign(Campaign::Kind::election);
}

// The restart rule

void Replica::handle_message(NodeId peer, const RecoveryQuery& message) {
  if (!environment_.is_up(peer)) unanswered_queries_[peer] = message;
  environment_.send(peer, RecoveryAnswer{log_.get_channel(), message.nonce, get_term(), !is_recovering(),
                                         log_.get_last_entry(), log_.get_membership(),
                                         log_.get_state().created_placement_version});
  if (is_recovering() && !is_detached()) recovery_->repeat_query(peer);
  if (is_leader()) std::get<Leadership>(state_).get_replicator().restart_follower(peer);
}

void Replica::handle_message(NodeId peer, const RecoveryAnswer& message) {
  if (!is_recovering() || is_detached()) return;
  if (get_generation_number(message.term) > get_generation_number(get_term()))
    return observe_term(message.term);
  adopt_recovered_term(recovery_->handle_answer(peer, message));
}

void Replica::handle_message(NodeId peer, const RecoveryFetch& message) {
  const LogIndex first_index =
      std::max(log_.find_possible_match(message.position).index, log_.find_head_base()) + 1;
  environment_.effects.reads.push_back({LogRead::Purpose::recovery, peer, message.nonce, first_index});
}

void Replica::handle_message(NodeId peer, RecoveryEntries message) {
  if (message.nonce == 0 && !is_taking_over() && !is_recovering())
    return merge_voter_entries(std::move(message));
  // While a leader is known, only it may change the log, or an acknowledgement could become untrue.
  if (!is_taking_over() && (!is_recovering() || !recovery_->has_adopted_term() || has_live_leader())) return;
  observe_term(message.term);
  const uint64_t truncation_count = log_.get_truncation_count();
  if (auto* takeover = std::get_if<Takeover>(&state_)) {
    takeover->handle_entries(peer, std::move(message));
  } else if (is_recovering()) {
    recovery_->handle_entries(std::move(message));
  }
  withdraw_trust_if_truncated(truncation_count);
  finish_recovery_if_complete();
}

void Replica::adopt_recovered_term(std::optional<Term> term) {
  if (!term) return;
  observe_term(*term);
  if (get_term() > Term{} && log_.get_state().voted_for != environment_.self)
    log_.set_term(get_term(), environment_.self);
  finish_recovery_if_complete();
}

void Replica::finish_recovery_if_complete() {
  if (!is_recovering() || !recovery_->is_complete()) return;
  recovery_.reset();
  trusted_generations_.insert(get_generation_number(get_term()));
  if (has_live_leader()) return;
  leader_loss_time_ = environment_.now;
  // The preferred leader campaigns first when all replicas start together.
  if (!placement_.replicas.empty() && placement_.replicas.front() == environment_.self && can_campaign()) {
    start_campaign(Campaign::Kind::pre_vote);
  } else {
    delay_campaign(environment_.timing.get_slow_retry_delay());
  }
}

}  // namespace tracksplit
