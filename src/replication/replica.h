#pragma once

#include "replication/backfill.h"
#include "replication/membership_change.h"
#include "replication/recovery.h"
#include "replication/replicator.h"

namespace tracksplit {

/// The last copy skips the terms that only the lost replicas knew, which edges and processors may have seen.
/// The step is far larger than that of a recovery, which those replicas may have taken several times.
inline constexpr Term survivor_term_step = 65536;

enum class ReplicaRole : uint8_t { follower, pre_candidate, candidate, leader };

/// One node's member of a channel's Raft group. It has no callbacks: after any call its owner schedules
/// flush(), and then reads the role and the commit index.
class Replica {
 public:
  Replica(ReplicaContext& context, StoredReplica stored);

  const ReplicaLog& get_log() const { return log_; }
  ReplicaRole get_role() const { return role_; }
  bool is_leader() const { return role_ == ReplicaRole::leader; }
  bool has_live_leader() const { return is_leader() || leader_ != NodeId::none; }
  bool is_recovering() const { return recovery_.has_value(); }
  /// It may vote, and has synced all retained history that still exists.
  bool is_complete() const {
    return !is_recovering() && !log_.is_history_pending() && log_.is_history_synced();
  }
  /// On the leader: the voters that are reachable, caught up and complete.
  size_t count_complete_voters() const;
  /// The leader could not commit without this follower, because another voter is down or lags.
  bool is_needed_by_leader() const { return leader_ != NodeId::none && is_needed_by_leader_; }
  Term get_term() const { return log_.get_state().term; }
  LogIndex get_commit_index() const { return commit_index_; }
  /// The placement version whose replicas are the committed voters, or zero.
  uint32_t get_settled_placement_version() const;

  void set_placement(Placement placement);
  /// Only on the leader, in its term. The entry waits for request_commit, or at most a few ticks, so that
  /// entries which nobody awaits share the messages and syncs of those that somebody does.
  void append(const LogEntry& entry);
  void request_commit() { is_commit_requested_ = true; }
  /// Like request_commit, unless the event loop nears saturation and the last commit was recent. Commits are
  /// most of a merger's work, so it then delays acknowledgements rather than viewers (journal/merger-cpu.md).
  void request_batched_commit();
  /// Gives up the leadership and lets the other replicas campaign first.
  void resign() { become_follower(3s); }

  void handle(NodeId peer, Append message);
  void handle(NodeId peer, const AppendReply& message);
  void handle(NodeId peer, const VoteRequest& message);
  void handle(NodeId peer, const VoteReply& message);
  void handle(NodeId peer, const TakeLeadership& message);
  void handle(NodeId peer, const RecoveryQuery& message);
  void handle(NodeId peer, const RecoveryAnswer& message);
  void handle(NodeId peer, const RecoveryFetch& message);
  void handle(NodeId peer, RecoveryEntries message);
  void handle(NodeId peer, const HistoryRequest& message);
  void handle(NodeId peer, const HistoryReply& message);
  void handle_link_up(NodeId peer);
  void handle_link_down(NodeId peer);
  void tick();

  /// A candidate's own vote counts once it is synced, so call this before flush().
  void count_own_vote() {
    if (role_ == ReplicaRole::candidate) count_votes();
  }
  /// Writes and sends what is pending. Call it again when the store has synced the returned ticket.
  WriteTicket flush();

  void prefetch_members() const {
    log_.prefetch_members();
    if (replicator_) replicator_->prefetch_members();
  }

 private:
  /// The acknowledgement that a follower owes its leader.
  struct Acknowledgement {
    uint32_t round = 0;
    /// The log equals the leader's up to here.
    LogIndex matched_index = 0;
    LogIndex sent_index = 0;
    bool is_requested = false;
  };

  // replica.cpp: following and recovering.
  void observe_term(Term term);
  void become_follower(Duration campaign_delay);
  void adopt_recovered_term(std::optional<Term> term);
  void finish_recovery_if_complete();
  void send_append_reply(NodeId peer, uint32_t round, AppendStatus status, EntryId position);
  void acknowledge_synced_entries();
  void continue_backfill();
  /// The coordinator has chosen this replica as the last copy of a log that has lost its majority.
  bool is_last_copy() const {
    return placement_.replicas.size() == 1 && placement_.replicas.front() == context_.self;
  }
  void lead_alone();

  // replica_election.cpp
  bool can_campaign() const;
  bool is_candidate_current(const VoteRequest& request) const;
  bool should_grant_pre_vote(NodeId peer, const VoteRequest& request) const;
  void delay_campaign(Duration min_delay);
  void start_campaign(ReplicaRole role);
  void count_votes();

  // replica_leadership.cpp
  void become_leader();
  LogIndex compute_commit_index(LogIndex own_synced_index) const;
  void tick_leader();
  NodeId choose_successor() const;

  ReplicaContext& context_;
  ReplicaLog log_;
  Placement placement_;
  std::optional<Recovery> recovery_;
  std::optional<Replicator> replicator_;
  std::unique_ptr<Backfill> backfill_;
  bool is_leading_alone_ = false;

  ReplicaRole role_ = ReplicaRole::follower;
  NodeId leader_ = NodeId::none;
  LogIndex commit_index_ = 0;
  bool is_needed_by_leader_ = true;
  bool is_commit_requested_ = false;
  bool has_written_since_tick_ = false;
  Acknowledgement acknowledgement_;
  /// The candidate that learns of this replica's vote once the vote is synced.
  NodeId unsent_vote_ = NodeId::none;
  std::vector<NodeId> votes_;

  Instant last_write_time_;
  Instant campaign_time_;
  /// When this replica last gained or lost a leader, itself included.
  Instant leader_change_time_;
  Instant last_quorum_time_;
  Instant last_uncongested_time_;
  Instant next_link_check_time_;
};

}  // namespace tracksplit
