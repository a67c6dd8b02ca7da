#include "replication/replica.h"

#include "core/check.h"
#include "replication/quorum.h"

namespace tracksplit {
namespace {

/// Catches a leader that has resigned unnoticed. A failed leader is detected sooner, through its link.
constexpr Duration leader_timeout = 1s;
/// Lets the preferred leader campaign first when all replicas start together.
constexpr Duration non_preferred_campaign_delay = 150ms;
constexpr Duration link_check_interval = 500ms;

}  // namespace

Replica::Replica(ReplicaContext& context, StoredReplica stored)
    : context_(context), log_(context.store, std::move(stored)), commit_index_(log_.get_base_index()) {
  recovery_.emplace(context_, log_, placement_);
}

void Replica::set_placement(Placement placement) { placement_ = std::move(placement); }

void Replica::observe_term(Term term) {
  if (term <= get_term()) return;
  // A recovering replica may have voted in this term before it restarted.
  log_.set_term(term, is_recovering() ? context_.self : NodeId::none);
  unsent_vote_ = NodeId::none;
  become_follower(non_preferred_campaign_delay);
}

void Replica::become_follower(Duration campaign_delay) {
  if (has_live_leader()) leader_change_time_ = context_.runtime.get_observed_time();
  role_ = ReplicaRole::follower;
  leader_ = NodeId::none;
  replicator_.reset();
  is_leading_alone_ = false;
  acknowledgement_ = {};
  delay_campaign(campaign_delay);
}

void Replica::send_append_reply(NodeId peer, uint32_t round, AppendStatus status, EntryId position) {
  const bool can_lead = !is_recovering() && !context_.is_draining && !context_.store.is_congested();
  context_.peers.send(
      peer, AppendReply{log_.get_channel(), get_term(), round, status, can_lead, position, is_complete()});
}

void Replica::handle(NodeId peer, Append message) {
  if (message.term < get_term() || (recovery_ && !recovery_->has_adopted_term())) {
    return send_append_reply(peer, message.round, AppendStatus::not_ready, {});
  }
  observe_term(message.term);
  TRACKSPLIT_CHECK(!is_leader());
  if (leader_ != peer) {
    become_follower(leader_timeout);
    leader_ = peer;
    leader_change_time_ = context_.runtime.get_observed_time();
  }
  campaign_time_ = context_.runtime.get_observed_time() + leader_timeout;
  is_needed_by_leader_ = message.is_receiver_needed;
  if (context_.store.is_congested())
    return send_append_reply(peer, message.round, AppendStatus::not_ready, {});

  const EntryId previous = message.suffix.previous;
  const size_t entry_count = message.suffix.entries.count;
  if (!log_.merge_suffix(std::move(message.suffix))) {
    return send_append_reply(peer, message.round, AppendStatus::mismatch, log_.find_possible_match(previous));
  }
  acknowledgement_.is_requested |= entry_count == 0 || acknowledgement_.round != message.round ||
                                   previous.index + entry_count <= acknowledgement_.sent_index;
  acknowledgement_.round = message.round;
  acknowledgement_.matched_index = std::max(acknowledgement_.matched_index, previous.index + entry_count);
  commit_index_ = std::max(commit_index_, std::min(message.commit_index, acknowledgement_.matched_index));
  finish_recovery_if_complete();
}

void Replica::acknowledge_synced_entries() {
  const LogIndex index = std::min(acknowledgement_.matched_index, log_.get_synced_index());
  if (index <= acknowledgement_.sent_index && !acknowledgement_.is_requested) return;
  acknowledgement_.sent_index = index;
  acknowledgement_.is_requested = false;
  send_append_reply(leader_, acknowledgement_.round, AppendStatus::synced, {.index = index});
}

void Replica::handle(NodeId peer, const RecoveryQuery& message) {
  context_.peers.send(peer, RecoveryAnswer{log_.get_channel(), message.nonce, get_term(), !is_recovering(),
                                           log_.get_last_entry(), log_.get_membership(),
                                           log_.get_state().created_placement_version});
  if (recovery_) recovery_->repeat_query(peer);
  if (replicator_) replicator_->restart_follower(peer);
}

void Replica::handle(NodeId peer, const RecoveryAnswer& message) {
  if (recovery_) adopt_recovered_term(recovery_->handle_answer(peer, message));
}

void Replica::adopt_recovered_term(std::optional<Term> term) {
  if (!term) return;
  observe_term(*term);
  if (get_term() > 0 && log_.get_state().voted_for != context_.self) log_.set_term(get_term(), context_.self);
  finish_recovery_if_complete();
}

void Replica::finish_recovery_if_complete() {
  if (!recovery_ || !recovery_->is_complete()) return;
  recovery_.reset();
  if (has_live_leader()) return;
  leader_change_time_ = context_.runtime.get_observed_time();
  if (!placement_.replicas.empty() && placement_.replicas.front() == context_.self && can_campaign()) {
    start_campaign(ReplicaRole::pre_candidate);
  } else {
    delay_campaign(non_preferred_campaign_delay);
  }
}

void Replica::handle(NodeId peer, const RecoveryFetch& message) {
  const LogBase head = log_.get_outline().make_base_at(log_.find_head_base(commit_index_));
  const LogIndex first_index =
      std::max(log_.find_possible_match(message.position).index, head.last_removed.index) + 1;
  log_.read(first_index, replication_chunk_size, ReadPriority::urgent,
            [this, peer, head, nonce = message.nonce](LogSuffix suffix) {
              if (suffix.previous == head.last_removed) suffix.base_membership = head.membership;
              context_.peers.send(peer, RecoveryEntries{log_.get_channel(), nonce, get_term(),
                                                        log_.get_last_entry(), std::move(suffix)});
            });
}

void Replica::handle(NodeId, RecoveryEntries message) {
  // While a leader is known, only it may change the log, or an acknowledgement could become untrue.
  if (!recovery_ || !recovery_->has_adopted_term() || has_live_leader()) return;
  observe_term(message.term);
  recovery_->handle_entries(std::move(message));
  finish_recovery_if_complete();
}

void Replica::handle(NodeId peer, const HistoryRequest& message) {
  if (!context_.peers.try_start_history_chunk()) {
    return context_.peers.send(
        peer, HistoryReply{.channel = message.channel, .last_entry = message.last_entry, .has_entry = true});
  }
  log_.read_history(message.last_entry, history_chunk_size, [this, peer](HistoryReply reply) {
    reply.commit_age = log_.get_commit_age(reply.last_entry.index, context_.runtime.get_observed_time());
    context_.peers.send(peer, reply);
  });
}

void Replica::handle(NodeId peer, const HistoryReply& message) {
  if (backfill_ != nullptr) backfill_->handle_reply(peer, message);
}

void Replica::continue_backfill() {
  if (!log_.get_state().is_history_missing) return backfill_.reset();
  if (backfill_ == nullptr) backfill_ = std::make_unique<Backfill>(context_, log_, placement_);
  backfill_->request_next_chunk();
}

void Replica::handle_link_up(NodeId peer) {
  if (recovery_ && (is_voter(log_.get_membership(), peer) || contains_node(placement_.replicas, peer))) {
    recovery_->repeat_query(peer);
  }
}

void Replica::handle_link_down(NodeId peer) {
  if (leader_ != peer) return;
  become_follower(0us);
  if (can_campaign()) start_campaign(ReplicaRole::pre_candidate);
}

void Replica::lead_alone() {
  recovery_.reset();
  log_.set_term(get_term() + survivor_term_step, context_.self);
  become_leader();
  is_leading_alone_ = true;
}

void Replica::tick() {
  const Instant now = context_.runtime.get_observed_time();
  if (now >= next_link_check_time_) {
    next_link_check_time_ = now + link_check_interval;
    // Keeps the links to the other voters open, so that an election does not wait for a connect.
    for (const NodeId voter : log_.get_membership().voters) {
      if (voter != context_.self) context_.peers.get_link(voter);
    }
  }
  log_.trim(commit_index_, now);

  if (is_last_copy() && !is_leading_alone_) {
    if (now >= campaign_time_) lead_alone();
    return;
  }
  if (is_leader()) return tick_leader();
  if (now >= campaign_time_) {
    if (has_live_leader()) become_follower(0us);
    if (can_campaign()) start_campaign(ReplicaRole::pre_candidate);
  }
  if (recovery_) {
    recovery_->tick(has_live_leader());
    adopt_recovered_term(recovery_->evaluate_answers());
  }
}

WriteTicket Replica::flush() {
  continue_backfill();
  if (!is_leader()) {
    log_.flush();
  } else if (std::exchange(is_commit_requested_, false)) {
    // The leader sends before its own write, so that all three disks sync in parallel.
    replicator_->send_new_entries();
    log_.flush();
    has_written_since_tick_ = true;
    last_write_time_ = context_.runtime.now();
  }
  if (is_leader()) {
    commit_index_ = compute_commit_index(log_.get_synced_index());
    // A follower's reply causes a flush anyway, so this disk's sync matters only if it is the slower one.
    if (compute_commit_index(log_.get_last_index()) == commit_index_) return 0;
  } else if (log_.is_state_synced()) {
    if (unsent_vote_ != NodeId::none) {
      context_.peers.send(std::exchange(unsent_vote_, NodeId::none),
                          VoteReply{.channel = log_.get_channel(), .term = get_term(), .is_granted = true});
    }
    if (leader_ != NodeId::none) acknowledge_synced_entries();
  }
  return log_.get_last_ticket();
}

}  // namespace tracksplit
