#pragma once

#include "channel/replication/backfill.h"
#include "channel/replication/campaign.h"
#include "channel/replication/damage_repair.h"
#include "channel/replication/following.h"
#include "channel/replication/leadership.h"
#include "channel/replication/recovery.h"
#include "channel/replication/takeover.h"

namespace tracksplit {

enum class ReplicaRole : uint8_t { follower, pre_candidate, candidate, leader };

/// One node's member of a channel's Raft group, without I/O: each call reads the environment, and leaves its
/// messages there and its writes in the log. This class holds the term rules and the transitions:
///
///   Leaderless -> Campaign (pre-vote) -> Campaign (election) -> Leadership
///   any state  -> Following    on an append of the current or a later term
///   Following  -> Campaign     when the leader is suspected, fails or hands over
///   any state  -> Leaderless   on a later term, a granted vote or the end of a leadership
///   any state  -> Takeover     when the directory makes this process a recovery leader
///   Takeover   -> Leadership   with the record of its generation
///
/// Recovery runs beside Leaderless and Following, and Backfill and DamageRepair beside any state.
class Replica {
 public:
  Replica(ReplicaEnvironment& environment, ReplicaLog& log);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  const ReplicaLog& get_log() const { return log_; }
  ReplicaRole get_role() const;
  bool is_leader() const { return std::holds_alternative<Leadership>(state_); }
  bool has_live_leader() const { return is_leader() || std::holds_alternative<Following>(state_); }
  bool is_recovering() const { return recovery_ != nullptr; }
  bool is_taking_over() const { return std::holds_alternative<Takeover>(state_); }
  /// A takeover has left this replica out. It only answers requests, so it keeps the entries beyond the cut.
  bool is_detached() const;
  /// This replica may vote, and has synced all retained history that still exists.
  bool is_complete() const { return !is_recovering() && !log_.is_history_pending(); }
  /// What the latest leader has assigned.
  ReplicaDuty get_duty() const { return duty_; }
  /// The entry at `index` is damaged, and a peer may still supply it. A takeover decides by itself
  /// whether to wait for the unreachable ones.
  bool awaits_repair(LogIndex index) const {
    return log_.is_damaged(index) &&
           (damage_repair_ == nullptr || !damage_repair_->is_unrepairable(index, !is_taking_over()));
  }
  /// The leader could not commit without this follower, because another voter is down or lags.
  bool is_needed_by_leader() const;
  Term get_term() const { return log_.get_state().term; }
  LogIndex get_commit_index() const { return log_.get_commit_index(); }
  /// The placement version whose replicas are the committed voters, or zero.
  uint32_t get_settled_placement_version() const;

  // Only on the leader. None of these has an effect before the next flush().
  const Leadership& get_leadership() const { return std::get<Leadership>(state_); }
  /// The entry waits for request_commit or the commit deadline, so that entries which no viewer awaits share
  /// the messages and syncs of those that release a bundle (journal/cost-per-frame.md).
  void append(const LogEntry& entry);
  void request_commit() { std::get<Leadership>(state_).request_commit(); }
  void require_third_head(Duration duration) {
    std::get<Leadership>(state_).get_replicator().require_third_head(duration);
  }
  /// Such a reader may be waiting for the history.
  void set_replaying_reader(bool has_reader) { has_replaying_reader_ = has_reader; }
  /// Gives up the leadership and lets the other replicas campaign first.
  void resign_leadership() { become_leaderless(3 * environment_.timing.get_stall_timeout()); }

  /// Null unless this recovery leader waits for start_generation.
  const Takeover::Adoption* find_adoption() const;
  /// See OutputCut::shared_bundle_ends.
  void start_generation(std::vector<BundleIndex> shared_bundle_ends);
  /// Replaces start_generation if the state cannot be rebuilt from the adopted log.
  void withdraw_adoption(LogIndex unreadable_index);
  void handle_ingest_seal(NodeId ingest, Term term, std::optional<SourceTime> released_bound);

  void set_placement(Placement placement);
  void handle_message(NodeId peer, Append message);
  void handle_message(NodeId peer, const AppendReply& message);
  void handle_message(NodeId peer, const VoteRequest& message);
  void handle_message(NodeId peer, const VoteReply& message);
  void handle_message(NodeId peer, const TakeLeadership& message);
  void handle_message(NodeId peer, const RecoveryQuery& message);
  void handle_message(NodeId peer, const RecoveryAnswer& message);
  void handle_message(NodeId peer, const RecoveryFetch& message);
  void handle_message(NodeId peer, RecoveryEntries message);
  void handle_message(NodeId peer, const HistoryReply& message);
  void handle_message(NodeId peer, const Seal& message);
  void handle_message(NodeId peer, const SealAnswer& message);
  /// `suffix` has no entry if the read failed.
  void handle_read(const LogRead& read, LogSuffix suffix);
  void handle_link_up(NodeId peer);
  void handle_link_down(NodeId peer);
  /// Returns true if `peer` is the leader. The next flush() campaigns if it is suspected, and wins only if
  /// another voter has lost it too.
  bool handle_suspicion_change(NodeId peer);
  void handle_tick();

  /// A candidate's own vote counts once it is synced, so call this before flush().
  void count_votes();
  /// Writes and sends what the calls since the last flush have left pending. Returns true if it needs another
  /// call once the log's writes are synced.
  bool flush();

  void prefetch_members() const {
    if (const auto* leadership = std::get_if<Leadership>(&state_)) leadership->prefetch_members();
  }

 private:
  struct Leaderless {};

  /// Returns null unless this replica follows `leader`.
  Following* find_following(NodeId leader);
  void observe_term(Term term);
  void become_leaderless(Duration campaign_delay);
  void abandon_leader();
  void send_append_reply(NodeId peer, AppendReply reply);
  void continue_backfill();

  bool can_campaign() const;
  void delay_campaign(Duration min_delay);
  void start_campaign(Campaign::Kind kind);
  bool trusts_leader() const;
  bool should_grant_pre_vote(NodeId peer, const VoteRequest& request) const;
  /// Grants the refused pre-vote of a replica that has suspected the leader before this one did.
  void reconsider_pre_vote();
  /// Merges the entries that a substitute without a head has sent instead of its vote.
  void merge_voter_entries(RecoveryEntries message);
  Duration get_leaderless_time() const { return environment_.now - leader_loss_time_; }

  void adopt_recovered_term(std::optional<Term> term);
  void finish_recovery_if_complete();

  // replica_takeover.cpp
  void follow_generations();
  /// Starts the restart rule for `generation`, or ends it if this replica is trusted there.
  void restart_recovery(uint32_t generation);
  /// Call it with the log's truncation count from before a peer's entries were merged.
  void withdraw_trust_if_truncated(uint64_t truncation_count);
  void run_takeover_step(const std::function<void()>& step);
  SealAnswer make_seal_answer(uint32_t round) const;
  void send_seal_answers();

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  Placement placement_;
  std::variant<Leaderless, Following, Campaign, Leadership, Takeover> state_;
  /// An election that has timed out. It can still be won until the term changes, so a voter with a slow disk
  /// need not sync a second vote.
  std::optional<Campaign> overdue_election_;
  std::unique_ptr<Recovery> recovery_;
  std::unique_ptr<Backfill> backfill_;
  std::unique_ptr<DamageRepair> damage_repair_;
  ReplicaDuty duty_ = log_.has_standbys() ? ReplicaDuty::substitute : ReplicaDuty::holder;
  bool has_replaying_reader_ = false;
  /// The last one that was refused since the leader's last append.
  std::optional<std::pair<NodeId, VoteRequest>> refused_pre_vote_;
  /// The candidate that learns of this replica's vote once the vote is synced.
  NodeId unsent_vote_ = NodeId::none;
  /// The queries that arrived before the link back to their sender was up.
  std::map<NodeId, RecoveryQuery> unanswered_queries_;
  /// The numbers of the generations of which this process has forgotten nothing.
  std::set<uint32_t> trusted_generations_;
  /// The latest generation of which a member has sent an append or asked for a vote. A retiring replica can
  /// be one of its voters, although a failure or a rollback has left it without the generation's record.
  uint32_t member_generation_ = 0;
  /// Of the last generation that follow_generations has seen.
  Term followed_generation_term_{};
  /// The recovery leader and the round of a SealAnswer that waits for its link or for a sync.
  std::optional<std::pair<NodeId, uint32_t>> unanswered_seal_;
  Instant campaign_time_;
  Instant leader_loss_time_;
};

}  // namespace tracksplit
